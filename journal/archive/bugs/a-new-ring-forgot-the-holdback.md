# A new ring forgot the holdback, and so a cut changed a lockstep job's bits

**Fixed.**

## How it showed

In the campaign's run `talk` 786424816, step 193 had other compressed bits after a resume and a cut than it had had before the restart. All workers agreed both times.

## Cause

The resume was innocent: step 192, the first after it, had the same bits. The cut made a new ring of the same four members, and every new ring began with holdbacks of zero.
[That was meant](../../the-holdback.md), since a holdback only labels part of a residual, and conservation does not need it. But lockstep came later, and promised that a pause or a cut changes no bit.
From the job's 101st step, any fault that was waited out broke that promise. Nothing was lost: the holdback left with the rest of the residual, in a few steps and not in fifty.

We loaded that run's own checkpoint into four workers, and gave them its gradients.

| step 193 | its checksum | in the campaign |
|---|--:|---|
| before the fix, with one worker paused for 2 s | 3801490134 | after the cut |
| after the fix, with the pause or without | 3261657973 | unbroken |

The difference had 6.6% of the sum's energy, with a holdback that was one step old.

Three tests claimed this promise, over 200 steps. Each began its fault at once, and so before step 101.

## Fix

A worker keeps its holdbacks while it keeps its residual and owns the same chunks.

These also decide a step's bits, and by the code none changes in a lockstep run or at an exact resume:

| | |
|---|---|
| rotations and dither | They are seeded by the step and an offset that the checkpoint holds, and not by the ring or the attempt. |
| the routes | They follow from names, racks and who shares a machine. A slow link would change them, but in lockstep it ends the run. |
| scales, spike watches, the residual's weight | They change only at a commit, and the checkpoint holds them. |
| a discard just before an exact checkpoint | The checkpoint lacks it, but it only zeroes what the flush has zeroed. |

## Test

`test_a_new_ring_changes_no_bit_once_owners_hold_part_of_each_sum_back`.
