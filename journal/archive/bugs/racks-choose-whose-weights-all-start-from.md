# Racks choose whose weights all start from

**Fixed.** A search for the mistake behind [named workers](named-workers-start-from-another-ranks-weights.md) found it, and a test showed it at a7a2fd91.

**How it showed.** With the default names, and w0 in rack `c` and w1 in rack `a`, all began with w1's state.

**Cause.** The first copy came from the first member of the ring, which is sorted by rack.

**Fix.** The broadcast turns the ring until it begins with rank 0, so neighbours stay neighbours.

**Cost.** None.

**Test.** `tests/core/test_rank_zero.py`.
