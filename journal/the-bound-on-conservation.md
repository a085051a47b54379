# The proof of the bound on conservation

The bound and its symbols are in [docs/conservation.md](../docs/conservation.md).

For each value, the members form a tree whose root is the owner. Each member computes

    a  = g + d₁ + d₂ + ...      the decoded messages of its children
    d  = decode(encode(a + some of r))
    r' = r + (a - d)

and the owner's `d` is `s`. The sender gets `d` by decoding its own message with the receiver's code,
so both hold the very same float. Add the last line up over the members. Every `d` but the owner's
appears once with each sign, and cancels exactly, which leaves `s + Σ (r' - r - g) = 0`.

The rotation, the scales, the quantization, the feedback with its second account, and an owner's [holdback](../docs/accuracy.md#the-holdback) all lie inside `encode` and
`decode`. They decide how good `d` is, and have no part in the bound. The only errors are those of
the additions written above. Each is at most `u = 2⁻²⁴` times the size of its result, and an addition
whose result is subnormal is exact.

Write `M = Σ (|g| + |r| + |r'|)`, and `E` for the total size of all those errors.

1. The same cancellation over any subtree shows that a child's `d` is its subtree's `Σ (g + r - r')`,
   give or take that subtree's errors. So no partial sum within any `a` exceeds `M + E`.
2. The tree has `n - 1` edges, and so there are `n - 1` such additions: at most `(n - 1) u (M + E)`.
3. Each member's `a - d` is `r' - r` but for the last rounding, and its last addition gives `r'`.
   Over all members, these two err by at most `2 u (M + E)`.

So `E ≤ (n + 1) u (M + E)`.

Values that travel as float32 (`exact` tensors, `bits=32`, a flush, and tensors of up to 8 values) are sent as
`d = a + r`, with `r' = 0`. That is one addition a member in place of the two in item 3, and its
result is at most `M + E`. So at worst `E ≤ (2n - 1) u (M + E)`.

Either way `E ≤ (2n + 2) u M` for `n ≤ 3,000`, which is the bound. The checker's own rounding in
float64 is some 2²⁹ times smaller.

## Zeros

A member whose `a` is zero sends `d = 0`, and keeps `r' = r` exactly. That is a case of the lines above.

## Checking a run

To check a run, add the right side up over its steps. The left side telescopes:

```python
def check(steps):
    """Each step has its sum, and its members' gradients and residuals, stacked, as float64."""
    gap = bound = 0.0
    for s, g, before, after in steps:
        gap += s + (after - before - g).sum(axis=0)
        bound += (len(g) + 1) * 2.0**-23 * (abs(g) + abs(before) + abs(after)).sum(axis=0)
        assert (abs(gap) <= bound).all()
```

With 13 members and gradients of like size, the bound is about a ten-thousandth of one worker's contribution. So a contribution that was
lost or counted twice shows at once.
