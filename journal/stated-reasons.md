# Stated reasons

**The problem.** The rules worked out why something had ended from exit codes and from who was still listed. A dozen bugs came of that, and three rounds of patches each caused more.

**The design.** Whoever knows a reason states it, and the roster keeps it. `launch/reasons.py` makes the exit codes.

| who | states | kept as |
|---|---|---|
| a worker | that it joins, has formed, closed, paused or passed a `Job`, and who asked for a pause | `Roster.stage`, `opened`, `has_paused`, `pause` |
| a crew | whether its workers finished, were stopped or failed | `Seat.owed`, `is_unfinished` |
| an agent | whether it leaves for an order, a signal or a warning | `Roster.is_signalled`, `draining` |
| the ring | whom it goes on without | `Roster.idle` |

The rules still read a worker's code for two things: 70 is final, and 75 marks one that only followed another's failure. Both are the worker's own documented word.

**Options.**

| question | option | verdict |
|---|---|---|
| Who must run the script's end? | Every seat | A large fleet has always lost someone, so every export would run twice. |
| | Those that reported the `Job`'s end | Misses a host that dies in the tenths of a second before its report. |
| | Rank 0, and each seat that was at work when the end was first stated | Chosen. |
| Does a restart expect a folder? | If its path has been opened | A path with a date in it would start from nothing in silence. |
| | If a job at that place in the script has had a ring | Chosen. A requeue inherits the count from its allocation's last outcome, and is refused as before if the store has none. |
| May hosts differ in their commands? | Never | Broke launches that 0.2.0 ran. |
| | Always | Two stages mixed their sums. |
| | Under a launch's name and one `srun`, with one command for each host | Chosen. |
| Who notices a dead spare? | A roll call every half hour | About 25 MB a day for 256 hosts, by estimate, and the list would still be stale. |
| | `ringsum hosts` calls the roll | Chosen, at no more than one write in 5 s on average. |

**The test.** `tests/launch/test_rules_at_random.py` runs the real agents, delegates, rules and commands against a model of scripts, on a staged clock. With an adapter for the older names, 0.2.0 fails 49 of its first 100 seeds:
29 succeed with no export, 9 exit with 138, 3 leave a spare idle, 3 lose the requeue, 1 pauses for good, 1 never ends, and 3 fail otherwise. That run left out the refusal of new folders.
Of 450 seeds, four failed the first drafts of this design. A killed exporter failed the job, a worker that hung in one `Job` held up the next, a spare that rebooted during an export opened another launch, and spares that had left while the store stalled got seats.
It models no lockstep job and no store that loses data. The tests with real processes cover those.

**What it costs.** Nothing on a step's path. What follows a `Job` may run twice. Agents of two releases [do not see each other](bugs/two-releases-agents-do-not-meet.md).
