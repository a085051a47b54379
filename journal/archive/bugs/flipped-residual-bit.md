# One flipped bit in a residual was delivered, or refused every step

## How it showed

A flip in an exponent delivered a sum of 1e36 with no warning. One that made a NaN had every later
step refused, since a refusal changes no residual.

## Cause

Each step stored its residual's checksum, but only a restart read it.

## Fix

A slot keeps the checksum of each chunk as it was staged. A step checks the pieces that a chunk
overlaps just before it encodes that chunk, so a change of ring needs no pass of its own. A chunk
that fails is fed back as zeros, and the worker logs that at once. When the step has counted, the
worker proposes a view that lists the write-off, so that all members hear of it. If the worker dies
in between, only its log tells of the loss.

## Test

`test_a_flipped_bit_is_written_off_by_all_and_never_delivered` in `tests/test_residual_files.py`.

## Cost

Each step reads the residual twice, the second time mostly from cache; a step's CPU has grown by a fifth with
this and the fixes beside it. Damage
costs one change of ring. The write-off's norm is NaN, since the values are gone.

## Attack

Skips and a leaver, in all three schedules, dropped nothing wrongly. Two flips in turn gave two
write-offs, in rings of one and of three, and the larger then survived a kill.

**Found and fixed:** a worker that found the damage while it was leaving went before its proposal
was in a view, so no other heard of the loss. It now stays until then:
`test_a_worker_announces_its_damaged_residual_before_it_leaves`.
