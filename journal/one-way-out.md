# One way out for residuals

Until `1ce5fb1`, which is the last commit with that code, a residual could move in two ways besides being delivered. `leave()`
[handed it to a member](archive/leaving.md), and a checkpoint [saved each worker's](archive/residuals-and-checkpoints.md) and dealt them out again.
Together those are an uncoordinated snapshot. They had had over ten fixes, the guarantees listed four cases that still broke
conservation, and the simulator ran no checkpoint at all.

Conservation needs only the residuals' sum, and a flush makes that zero. So both ways are gone, with `reshard`.

| | before | now |
|---|---|---|
| a checkpoint of the reference job, besides the weights | 256 files, 1.2 TB | the codec's shared state, from any one worker |
| ... that is exact costs | nothing | a flush, of 14 times a step's bytes (measured from outside, not repeated) |
| `leave()` costs | a gradient's size over one link, and in one member's memory | a flush, for any number that leave together |
| a load | read a share of the files, and write a residual | set one number |

The flush makes a lone `leave()` dearer than it was. `close()` is still free, and says what it loses.

## A load begins an epoch

| option | |
|---|---|
| Put loads in the view | Workers load one by one, and each could die between the view change and its own load. |
| Write zeros, under a stamp that names the load | As before. But a worker whose load is then outvoted has destroyed a residual that the view still counts. |
| **Leave the files alone, and count a residual as zero if its last sum is from before the load** | |

Only the last was built. The epoch is in every vote, and so in every position and view. `ResidualVersion::is_zero` is then the one
rule for the unused, the flushed and the void, and decides both what the codec reads and what is written off. The false alarms at
start-up came from guessing who had loaded a share, and went with the shares.

A position also says whether any residual may exist, so `exact` is the same on a member, a skipped worker and one that replays. The
write-off of a load has no norm: only those who learn of a commit from the vote know the total, so it would differ between workers.

When votes differ in their epoch, the members of the last sum decide by majority, and a tie goes to those that loaded. Letting the
latest load always win would let one restarted script take the whole job back. Letting everyone vote would let a returning rack,
whose copies are from just before the load, undo it.

## What went wrong

- **A leaver first closed as soon as its residual was zero.** The simulator failed within 1,500 schedules: a store that has forgotten
  needs the leaver's acknowledgement of the next view. It now steps out as `Left`, and stays for that view, even one that is short.
- **Two leavers were the only ones to know of their view**, and were gone before the last member could ask for it (seed 19,763).
  A leaver now sends the view itself.
- **A digest in every vote was not enough.** A member that had missed a load sent its part, and died before it voted. The survivors
  were all ready with one result, and committed it (seed 109,204). The roll now carries the states that members encoded with.
- **A load first told the neighbours that the norm was zero.** A worker that loaded alone was then written off with a norm of 0.
- **A leaver that runs out of time now counts as a close in the simulator.** It used to go back to training.

## Faults that were traced on the way

Each has a test that was seen to fail.

| symptom | cause | cure |
|---|---|---|
| 15,794 views in one call | `min_workers` kept a worker that disagreed, again and again | It is kept once. After a second split in one round it is evicted, and fails. |
| a rollback killed a joiner | Its copy was from just before the load. Or it had replayed steps, and its own load was ignored as set-up. | It fetches another copy. A load is ignored only until the first step is given. |
| `OutcomeUnknown` from `load_state_dict` | A skipped worker had already relayed its part of the next round. | The load waits until the stopped ring has shown that attempt to be void. |
| "release unlocked lock" | An interrupt inside `Thread.start` | Another thread starts it. |
| messages without end (seed 21,910) | Hung trainers that heard a late notice excused themselves at each report, and each excuse was a report. | Only a new excuse is sent. |
| a newcomer with a living worker's name waits in silence | One unanswered ping cleared the name for good. | It fails once the ring has moved on with the other five times. |
| an abort at exit | A copying thread came back from PyTorch after the interpreter had ended. | The exit waits for it, for 5 s at most. |

The last two may not be the ones that were seen earlier, of which there is no log. In 100 launches with a duplicate name, at the start
and later, every one failed aloud even before the change. None of those launches failed to form, so that report remains untraced.
