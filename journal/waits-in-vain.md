# Waits in vain, and a restart in the wrong job

The README's known issues were gone through, with those that the checks had left open. Each fix has a test that failed before it, but for the unit test of two pauses, which was written with its fix.

## A restart entered its script's second job

This one was on no list. [Its old entry](archive/bugs/a-restart-enters-the-second-job.md) named `career.py` as the fix, and the redesign had removed that. Its verdict rested on a test of lockstep, where nobody restarts alone.
With `join`, three workers ran two like jobs, and one was killed in the second. Its restart printed 1000 as the first job's result, for 5, and raised nothing.

Each worker now counts the runs with its coordinator, job and settings that its script has entered, and finished. One that has entered fewer than another has finished is refused, by a member or at the rendezvous.
Under `ringsum run` the commands of one shell share the count, in the launcher's folder.
Each process's own count is compared too. With the shared one alone, a shell that repeated a failed script passed the dead process's count on, and its restart was admitted.

| other options | why not |
|---|---|
| Make the count a setting that all must share | A script that catches an error in its first job, and goes on to the second, has finished fewer than the rest. |
| Put the count into the job's name | A restart would wait in vain for a job that has ended, and `status` would look for the wrong one. |
| Command lines in the store, as 0.1.0 had | That was a guess, and refused restarts that resumed by another line. |

With no launcher's rank, only a name that the run has lost is refused, since any other worker may have been started for this job alone.
**What is left:** jobs that are separate processes, outside `ringsum run`, and a worker of a new name with no rank. Nothing tells those from a worker of the running job.

## All members die while an evicted worker lives

A worker that knew of its eviction already ended after 5 s of refusals. One that had been frozen or cut off is still a member of its own view. It can enter a later one only if somebody shows that this took effect, and nobody was left.
If it had hosted the rendezvous, it also showed the restarts its own view, where they waited for admission. A first try at a test passed: with only one view missed, restarts on the dead members' machines prove enough.

It now counts the refusals of the stored view's members, and challenges them, by the same rule. It does not if that view is the next, and short, since it may then take it over. The simulator has no challenges, so only the two tests with processes reach this.

## Two close pauses in lockstep

The patience does start afresh once the worker has been heard. But its links have been closed, so it must first connect again. On busy cores, of four trials each:

| between the pauses | the job went on |
|--:|--:|
| 1 ms | 1 |
| 5 ms | 0 |
| 20 ms | 1 |
| 80 ms | 4 |

A worker that got no word out was silent for all that time, as far as anyone can know, so that stays. To keep silent links open would lower the threshold, and not remove it.
What was wrong is that the worker blamed the others if it could not read their verdict. It now adds such pauses up, and names itself.
At first that sum also stopped the ring. A worker that ran for 0.25 s between pauses of 0.7 s then ended a job that was stepping, if the store was away. The sum now decides only the name, and a commit clears it.

## A death before the first ring, and a restart after the last

Only a launcher knows that a missing worker will not come. Agents already acted on both cases, and `ringsum run -n` on the second. It now ends the first too.
To found a ring without the dead worker would be a guess: it may be the one that loads the checkpoint.

## A draft that takes the next save's room

[An earlier attempt](bugs/a-whole-draft-fills-the-disk.md) removed drafts after a save had failed, and so lost the newest state for nothing. To write again after that is not safe, since a replica's function makes collectives.
The writer now first reserves as many bytes as the draft has. If the disk refuses, and the name holds an earlier save, the draft goes. No draft was ever confirmed. Quotas should refuse in the same way, but none was tried.
A draft whose name holds nothing stays, since it may be the only checkpoint.

## Smaller ones

- **A restart's ignored load (L46)** gave the right weights, but listed no write-off. The epoch of its next round shows whether the others loaded there too, so it is listed then.
- **Exit code 75 for a script's own error.** The launcher kills whoever outlives a loss by 1.5 s. If that was the culprit, slow to end, only the others' 75 was left. A script now reports its error. The one sighting has no log, so this may not be its cause.

## Slices of `make faults`

Five labs ran with 30 faults each, on starved cores. No sum was wrong, and every job became whole again. **Four failed the check of recovery**, and none was repeated.

| at | labs | cores | complaints |
|---|---|---|---|
| 1314e3e6 | 7, 9 | two, shared with compilers | Four and six. Each lab evicted a stalled trainer, when steps took 3 s against a `step_timeout` of 10. The others that were printed are late recoveries. |
| 1314e3e6 | 14 | the same | None. |
| 2f652469 | 3, 20 | one | Eight and one. All that were printed are late recoveries. |

In lab 3, a worker that froze in step 11 was evicted after 14.9 s, against 3.3, and nobody logged anything meanwhile. Overload stretches `heartbeat_timeout`, and the lab's bound does not allow for that. That cause was not proven.
