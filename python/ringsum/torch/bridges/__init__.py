"""Carries gradients to the ring, and averages back, while the backward pass runs.

base       what `Exchange` asks of a bridge
host       for a model on the CPU
device     for one on an accelerator, whose copies `cuda` or `simulated` make
"""
