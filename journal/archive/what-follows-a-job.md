# What follows a `Job`

A `Job` finishes without a lost worker, but that worker's script never comes to its end, where rank 0 often exports. 0.2.0 gave code 0 all the same. The first remedy ran the script again on the hosts that were left,
and that caused bugs of its own: [a refused or hanging rerun](bugs/a-finished-jobs-rerun-fails.md), [a missing part](bugs/a-rerun-lacks-a-ranks-part.md), and [a rerun despite `--restarts 0`](bugs/a-rerun-despite-restarts-0.md).

[A later rule](../a-name-serves-one-job.md#3-what-follows-a-job) has replaced this one: the launch says whose scripts it needs, and a finished `Job` stays finished.

**The rule then.** A launch succeeds if rank 0 has run to its end, and so has each script that was stated to have come out of the `Job`. Otherwise all ranks start again, as one of `--restarts`. If hosts or restarts are
lacking, the launch ends with a code other than 0, and says that the same command finishes it. No generation starts with an empty seat.

| other options | why not |
|---|---|
| Rerun with a smaller `WORLD_SIZE` (tried) | The ended job is refused, or trains on. |
| Rerun with empty seats (tried) | A process group waits for them, and their parts are missing. |
| Demand every rank's end (not built) | Any host that is lost for good would cost the job its success, against the documents. |
| Excuse rank 0 too, as 0.2.0 did | Slurm shows COMPLETED, and there is no model. |
| A host that has finished runs the lost rank next (not built) | A process group waits just the same. |

**Cost.** A `Job` that has lost rank 0 for good no longer gives 0, even if its script does nothing more. Nor does one whose script is cut off after its `Job` with no spare at hand. A fleet then gives 75, which the batch script requeues. That may use a drained host again, as any requeue may.
To hold the job instead failed seeds 140 and 160 of the rules' random test. With no restart left, which is the default of `run -n`, the launch fails. A resume on fewer hosts can still be refused by a script that depends on their number, as at any other step.
