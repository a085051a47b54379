"""Carries gradients to the ring, and averages back, while the backward pass runs."""
