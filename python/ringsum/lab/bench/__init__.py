"""The benchmark: a conductor keeps worker processes in time, and checks what they get back.

A step goes: the conductor names a moment; everyone sums from that moment; when the last has
finished, everyone sends a digest of the result and makes a fresh gradient. So nothing but the sum
runs, anywhere, while it is timed. Samples stay in each worker's books until the last step is over.
"""
