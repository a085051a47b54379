"""The benchmark: a conductor keeps worker processes in time, and checks what they get back.

A step goes: everyone makes a fresh gradient and sends a sample of it; the conductor names a moment;
everyone sums from that moment; when the last has finished, everyone sends a digest of the result.
So nothing but the sum runs, anywhere, while it is timed.
"""
