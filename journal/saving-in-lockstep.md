# Collectives and saves in lockstep

## The problem

A call that is matched by its order is right only if every worker makes it. To let one be absent, ringsum replayed answers, told calls apart by their lines, and hooked file operations in a restart's set-up.
Each fix was another guess. Now a collective needs a ring in lockstep, and any exception in one ends the run.

## Collectives

All are built on the ring's `all_gather`. Each message carries the call's kind, so calls that differ raise on all. Sums are folded on the way, in 64 bits. Large values go in pieces.

These are medians in ms, through `torch.distributed`, with 4 ranks on 4 cores of a busy machine. Each column is one run.

| | Gloo | ace43432 | 8 MiB pieces | 2 MiB, chosen | 0.5 MiB |
|---|--:|--:|--:|--:|--:|
| sum of 1 value | 0.23 | 2.57 | 0.69 | 0.62 | 0.69 |
| sum of 4e6 | 22 | 549 | 244 | 111 | 137 |
| broadcast of 4e6 | 16 | 112 | 78 | 49 | 58 |
| objects of 0, 1, 4 and 9 MB | 81 | 271 | 133 | 110 | 119 |

A large sum is still five times Gloo's. It travels as float64, through a tree. Gradients do not take this path.
A small save took 7 ms. One of 100 MB took 132 ms, against 124 for `torch.save` and a sync.

## Saves

- **Who must resume.** The store recorded that, and forgot it in five known ways. Now a save keeps the last three files that its run did not write, by a hard link.
- **Links.** Marks on files told a link to a volume from a link to an older checkpoint, and were wrong in three known ways. A name that is a link is now refused.
- **A silent store.** To fail every save would end a healthy job for an outage. To go on as usual let a replaced run remove the checkpoint that the next had resumed from.
  So a run still replaces its own files, and its removals wait until the store answers.
- **NFS** may report a rename that it made as failed. The writer then compares the target's inode with the one that it moved.

Two switches are off by default. `merge=True` saves into a folder that holds other files, but lets old entries outlive the save.
`is_result=True` makes `finish()` raise after a swallowed `SaveFailed`, and only the script knows which file is its result.
