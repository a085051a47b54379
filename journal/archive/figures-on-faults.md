# Figures on faults, and the checker's rules

The manual now keeps only the headline figures. This is the rest, as it had it at ace43432.

## Simulated faults

| schedules | passed | of those, with a permitted refusal | failed |
|---|--:|--:|--:|
| up to ten faults, and then one that lasts | 2,000,004 | 201,201 | 0 |
| start-up and state transfer | 192,000 | 19,368 | 0 |
| the same, with states of up to 58 GB | 4,800 | 668 | 0 |
| rendezvous | 1,008,000 | 92,756 | 0 |

A million takes about three core-hours. `make planted-bugs` plants bugs in the protocol, each of which must be caught.
[The journal](../a-million-schedules.md) has the commits, what failed on the way, and what is left open.


## Recovery

From the fault until every member that stays has the next step. 64 workers in racks of 16, three etcd
members, default `heartbeat_timeout`, no compute between steps. The job is the reference job scaled down 1,000
times, to 1.2e6 values on 10 Mbit/s links, so its wire floor is still 0.47 s.

All at `46d67a7`. The machine's 32 cores were also running three more of these labs, and at first a fault
campaign, at load averages of up to 24.

| fault | trials | median | worst | target |
|---|--:|--:|--:|--:|
| a process is killed | 20 | 0.80 s | 0.91 s | 1.5 s |
| a host goes silent | 20 | 3.60 s | 4.08 s | 5 s |
| a rack of 16 goes silent | 20 | 3.85 s | 4.14 s | 5 s |
| one host can only send, or only receive | 20 | 3.76 s | 4.45 s | 5 s |
| a cut between two workers, one way or both | 20 | 3.82 s | 4.13 s | 5 s |
| a split, with 1 to 31 workers on the smaller side | 20 | 3.97 s | 4.28 s | 5 s |
| etcd's leader and a worker die together | 20 | 1.77 s | 2.80 s | 8 s |

None of these removed a worker that the fault had spared. The next table is of a ring that waits: one of fewer than 34, or with
`straggler_wait=inf`. At the defaults a larger ring [evicts a frozen worker](../../docs/failures.md) after about 0.3 s, and admits it again when it wakes.

| fault | trials | who was removed | longest time between two steps |
|---|--:|---|--:|
| a 2 s pause | 20 | nobody | 2.39 s |
| compute that takes 120 s | 1 | nobody | 120.48 s |
| a trainer hangs, with `step_timeout` 10 s | 5 | that trainer, named in the log | 10.89 s |
| all of etcd is down for 30 s | 2 | nobody | 0.62 s |
| the coordinator is down for 30 s | 2 | nobody | 0.66 s |

In those last two runs the median step took 0.58 s. Bad input was refused as usual, 16 and 12 times, and
the last column counts each refusal as a step.

A worker that comes back is admitted just after a commit. When 16 of 256 paused workers returned, the others' longest step
was 2.0 to 2.3 s, against a usual 1.7 to 1.9. Four workers on one link were all back 4 s after a partition healed.
`make returns` measures these, and [the journal](../catch-up-as-a-state-machine.md#measured) has the rest.

With no compute, coming back is not free. While the killed worker fetched its copy of the model and replayed, the
longest time between two steps was 1.82 s.

## A thousand faults

`make faults` runs 24 labs: three sizes of job (5, 7 and 13 workers, 2.4e6, 2e4 and 2e5 values), with three schedules
and both stores in rings that wait, and two values of `straggler_wait` in rings that skip. About one step in twenty is
a flush, and as many lack a tensor or a gradient. In rings that wait, one in fifty ends in a rollback. Each lab draws its
faults from all the kinds that suit it. `kill-at-once`, which kills a twentieth of 40 workers or more, suits none.

| | kinds |
|---|---|
| kills | at a random instant; of several; of a majority; at each of the eight stages of a commit and a view change |
| restarts | with the residual's files intact, old, torn or missing; a second worker under a frozen one's name |
| flushes | of every step; with a kill at any stage, a frozen worker or stalled trainers |
| checkpoints | saved by one worker, after a flush or with none; while another is evicted or skipped; by a worker that is replaying |
| the whole job | killed and run again under its name; resumed on fewer workers, and then on more; with a kill in its first step |
| rollbacks | all load a recent checkpoint, again and again; with a kill at any stage, a frozen worker or a stalled trainer |
| going | `leave()`, by a member or an evicted worker, with a kill at any stage, or with too short a timeout; `close()` |
| delays | brief and long pauses; a pause together with the store; slow compute; stalled and hung trainers; the early bypass |
| cuts | a host; a rack; one way; two workers; flapping; two and three ways; the majority from the store |
| the store | all of it down; a kill meanwhile; etcd's leader with a worker; etcd comes back old, and a worker dies (`old-store`) or a stale minority reads it (`misled-minority`) |
| others | garbage and idle connections; storms of faults during a recovery |

At `d147a76`, with `--faults 200 --labs 6 --seed 101` and load averages of 14 to 41 on 32 cores, it passed: 216 faults fell among 5,069 steps,
and none of the 24 labs broke a promise. That needs the allowance for a recovery whose step is a flush, without which two were late.

[The journal](../fault-testing.md) has the earlier campaigns, and the bugs that they found.

## What the checker sees

Each worker submits fresh, uneven gradients, by `allreduce` or streamed, now and then bad or stale. With
`--signals` and `--forks`, as in `make faults`, signal handlers raise out of its calls, which it makes again,
and it forks children between any two calls. With `--flushes`, `--absences` and `--rollbacks` it asks for flushes, leaves
tensors out or abstains, and has everyone load a checkpoint.

- Its model is a digest of every step and refusal that it was given, and is copied by `save_state`. Two
  workers with one digest have seen the same history.
- Each launch of the job has its own range of step numbers in the record. It begins with no residual, and what an
  earlier launch left must be written off.
- Each submission carries random tickets in an exact tensor. Their sum shows which submissions a step
  counted, and how often.
- Conservation is checked for every step, against [the bound](../../docs/conservation.md), on 16 sampled values.
  That a residual does not change between steps is checked on a digest of all of it. A flush must leave it exactly zero,
  and it may vanish only with a write-off.
- Steps are balanced together while a skipped worker has yet to look at its residual. If one is lost before anyone saw it,
  the step may be off by up to four times the norm that was written off, or the largest so far if none was announced.
- Every worker takes a `state_dict()` after every step, replayed ones too. All must be equal. One that is called exact
  must lack no residual, and one after a flush with nobody evicted must be exact. A load must announce a write-off if
  either that state or the job's own is not exact, and otherwise must not.
- A tensor that no member added must sum to zero, but in a flush or in the four steps after a spike, when the codec
  may flush it unasked. The sparse table is exempt, since it has spikes of its own.

It catches all the doctored records of `tests/test_checker.py`, and these bugs, planted in the runtime:

| planted bug | reported as |
|---|---|
| a residual is applied on abort | the residual of w0 after step 3 changed, and no step counted it |
| a member's message is counted twice | step 0 has one count too many of what w0 submitted |
| a restarted worker ignores the step that committed as it died | step 6 is off by up to 0.07 |
| a view takes 20 s to reach the store | LATE: kill took 20.08 s, against 1.08 s and an allowance of 8 s |
| a lost residual is not announced | the residual of w2 after step 1462 is gone, and no write-off says so |
| a flush is announced, and the step is compressed | the residual of w0 after step 12 is not zero, though that was a flush |
| a worker that abstains is named a member | step 1 names w0 among its members, who abstained |
| a leaver goes without a flush | the residual of w0 after step 7 was written off, though a flush was said to have delivered it |
| a checkpoint forgets an evicted worker's residual | a checkpoint after step 10 is called exact, and lacks the residuals of w3 |
| a skipped worker saves the codec's state of a later step | w3 has another `state_dict()` after step 7 |
| an inexact checkpoint is resumed in silence | w0 loaded a checkpoint, and announced no write-off |
| residuals outlive a rollback | the residual of w0 after step 13 changed, and no step counted it |
| a frozen worker is never bypassed | LATE: bypass took 31.01 s, against 1.35 s and an allowance of 8 s |
| an absent gradient drains its residual | step 2 has a sum for a tensor that no member added |

## The guide's figures for the second release with its fixes

These times are from the fault until every member that stays has the next step. They come from one `make faults`: 34 jobs of 5 to 13 workers, with 1,020 faults of 61 kinds.
Seven jobs at a time shared eight busy cores. Each time includes the step that is done again, and a flush takes up to 4 s on their slow links.

| fault | trials | median | worst |
|---|--:|--:|--:|
| a process is killed | 22 | 0.39 s | 4.1 s |
| a process freezes | 22 | 1.6 s | 4.7 s |
| a host goes silent | 19 | 2.3 s | 7.5 s |
| a rack goes silent | 15 | 3.5 s | 4.3 s |
| a link is cut | 17 | 3.5 s | 6.1 s |
| the ring splits | 18 | 3.5 s | 4.5 s |
| etcd's leader and a worker die together | 11 | 2.0 s | 5.8 s |

No sum was wrong, no residual was lost in silence, and every job became whole again. **Three jobs failed the check of recovery**, so the target can fail on a busy machine.
