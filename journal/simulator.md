# The simulator, and what it found

The protocol had been reasoned about and never run. `crates/sim` was written by someone who had not
written the protocol. It drives the production `Member` and the production plan, inside a model of
the runtime, through 26 kinds of fault. Gradients are indivisible tokens, so conservation is checked
exactly. The checker sees what callers hand in and get back, and what records announce.

A schedule has three acts: up to ten faults, half of them lying in wait for a vote, a commit, a swap
or a new ring; healing, after which all workers must sum together; and one fault that lasts, which
the rest must survive. Each schedule draws from only a few kinds of fault, so that rare pairs meet.

## Numbers

[The latest sweeps](a-million-schedules.md) run the real `Worker`. Those in this entry ran a model of the runtime. The last of
them had skipping, state transfer and the failure detector:

| commit | seeds | passed | failed |
|---|---|---|---|
| `a3e46ee` | 0 to 219,999 | 219,999 | 154718 |
| `3d785ae` | 220,000 to 399,999 | 179,999 | 323798 |
| with both fixes | 0 to 49,999 | 50,000 | none |
| `a3e46ee`, `transfer` | 0 to 4,999 | 5,000 | none |
| `a3e46ee`, `rendezvous` | 0 to 199,999 | 200,000 | none |

- **323798 was real: the job stalled for ever.** A restarted worker heard of round 3 from the only member that had
  committed round 2, which then died. The worker waited for that round's history before it would ask for admission. The
  survivor could commit the round only in the next view, which needed that worker. Now a worker that has all that a
  blocked ring can give it asks at once.
- **154718 was the checker's mistake.** With no shared model, a newcomer starts at its donor's round, although the
  donor's skipped caller has yet to see the one before. The checker took rounds in the order in which callers first saw
  them. It now checks those passed over first.

The rest of this section is from `make simulate`, seeds 0 to 999,999, at `46d67a7`.
**None failed, and none was cut short.**
Until [etcd had witnesses](an-old-etcd.md), 205 runs were excused and one failed.

An earlier sweep (`b672cd6`) had one run that took 15 GB and did not end in four minutes. It was seed 109226: 308
workers under two overlapping splits. Every link across a split added an accusation, each was news, and each
message held its own copy of them all. Now a member that is already accused is accused again only if it may be
at the end of a cut. We tried 24 schedules of nothing but splits, with over 300 workers. Before, three did not end in a
minute. Those, and the five next worst, now take 1 to 37 s and at most 1.1 GB. That is still much, but one
accusation a link bounds it.

| | |
|---|---|
| workers | 1 to 339: 90% have up to 7, 3% have 18 or more, 1 in 10,000 has 300 or more |
| events | 2.3 billion |
| turns, records | 16.7 million, 4.6 million |
| hand-overs, write-offs, writes to an empty or doubted store | 122,958, 644,560, 345,085 |
| slowest healing, in simulated time | 15.8 s (bound: 20 s) |
| runs restarted as a whole: every level member was dead | 71,078 |
| runs restarted as a whole: a store could not be restored | 27,296 |

The last two rows are allowed only under conditions that `recovery.rs` spells out, and the restarted
job is held to the same promises. `cargo test` runs 20,000 schedules, in 21 s on two cores.

## Bugs

All were in code that was already on main. `make planted-bugs` undoes the fixes to show that each is missed.

| promise | what happened | fix |
|---|---|---|
| agreement | **Two sides committed**, in 14 of 200,000 schedules. A minority made up `min_workers` with newcomers, or with workers restarted elsewhere. The store restarted empty, and the silent majority restored the old ring. | `succession.rs`; see below |
| conservation | An account *counted* gifts, so a gift that never took effect (from an old file, or a record that the store lost) passed for the one that did, and its tokens counted twice. | a sum of tags that name each gift |
| conservation | A leaver with an unused account came back in the record that handed it over. The request fired again, and the heir started from zero, silently. | the request is dropped once it takes effect |
| conservation | A whole job restarted without the one worker that had committed the last step, and then again with it. The undone step came back without its residuals. | only a sum of the previous record's ring moves the start |
| abort | `in_doubt()` was false for a left-out worker whose contribution had counted. The runtime hid most of this by also reading the account. | in doubt until the turn is replayed |
| recovery | A ring that was short, or had a low `min_workers`, could not restore the store even with all its members. | all members always suffice |
| recovery | After a one-way cut, the writer left itself out and seated only members that could hear nothing. | the writer stays, and the most accused write last |
| recovery | A member whose neighbours had all moved on asked once, and waited for ever if the answer was lost. | the roll call is repeated |
| recovery | A member of a ring that the store had lost got no answer from the rival ring of the same number. | it gets one |
| recovery | A member that caught up after stopping was never seen to be level. | it reports again |
| recovery | Backers on two sides of dead members never met, since probes went only to those who had not reported. | backers probe the rest |
| recovery | Several hung trainers cost up to one `step_timeout` each. | all that the roll call named go together |
| recovery | A request for a seat stopped a healthy ring while the store was down: 1,990 of 5,000 schedules, once the check existed. | the sponsor reads the store first |
| recovery | A worker that left took its backing with it before anyone had heard. | it tells its old neighbours |
| agreement | A whole job restarted from a rival that had lost. | `is_borne_out_by` |
| recovery | Under lasting cuts between pairs, a ring of exactly `min_workers` changed every 150 ms without committing, and the workers that could have mended it stayed out. | absent workers get a second to ask, and skip their back-off only for a ring that has stalled |
| conservation | **Two gifts cancelled.** Tags came from a hand-written hash, under which two of one worker's could be each other's negative. The heir then kept its residual from before both, silently. One schedule in a million met it, and only after other changes had reshuffled the seeds. | XXH3 |
| agreement | **Two rivals shared one id**, so their backers were pooled and both took effect. | see below |

Two of my own fixes were wrong at first. Leaving hung trainers out together made two members gossip
at each other without end, so a run now fails if messages multiply. And a read of the store that was
begun *before* a request vouched for it.

Three things were wrong in the model or in the stated contract, and right in the runtime:

- It is not enough that *either* end suspects a lost message. The recipient may still be in the last
  ring, and then nobody stops the new one. The sender must, as it does over TCP. The model was
  changed to match.
- A newcomer must look afresh if the job that it found has ended. The model did not, at first.
- An absentee that lacks the residual which the record names must not seal zeros under that account,
  or it escapes its write-off.

## Newcomers or restoration: one must give way

A stale majority that finds an empty store cannot tell whether the others have gone on. So either it
may not restore, or they may not go on.

1. *Restore only with all members.* Then a job dies whenever the coordinator's host also had a worker.
2. *Count only seasoned workers towards `min_workers`.* Then a job with `min_workers = workers` could
   never replace anyone.
3. *A ring may leave behind fewer living members than could restore its predecessor.* Chosen.

The price: a **silent** majority can no longer be replaced by fresh workers, with etcd either. The
job says so (`Blocked::TooManySilent`) and waits. Workers known to be dead can be replaced, and a low
`min_workers` lets a minority go on, since it raises the number of backers needed.

## A store that comes back old

A record's id used to come from the version that it replaced. Our versions are random, but a backup
brings one back, and etcd calls every missing key 0. Once the simulated store did both, 18 of 20,000
schedules failed, one of them with no backup, by wipes alone. The id now comes from the writer and its clock.

That left 25 failures in 100,000, and for a time the simulator excused them as beyond cure.
[They were not](an-old-etcd.md), and it no longer does. What it still allows is that a whole job, restarted
on an old store, goes on from an earlier step than its files show.

## Why eight planted bugs escaped

At `3d785ae`, eight had escaped 25,000 schedules and were left to unit tests. The first guess was that new harms had diluted
the schedules, or that the checker had gone soft. Neither explains them.

| planted bug | cause |
|---|---|
| the writer cuts itself off, once seed 676 | **A later fix masks it.** Planted, it fails 9 of 20,000 schedules at `3eb9d08`, 14 just before `5a83498`, and none at that commit, which evicts the members that cannot hear. It still stalls a job whose writer has just been admitted, and no lasting fault strikes then. |
| a worker that is always late never insists | **No worker was always late.** All drew their compute times alike. Now a tenth of the schedules that may skip have a straggler, and it fails 12 of the first 1,000. |
| two successors acknowledged; an unreported catch-up; an earlier read vouches for the store; no back-off; an old store believed about the next ring | **They were never common.** Their seeds were 279,637, 100,439, 89,666, 388,911 and 301,205, and the script began its search there. Any change to a timer took that away. This is read from the history, and was not measured again. |
| a handoff takes effect twice | Its guard had become redundant. Handoffs are gone. |

## Scripts in place of seeds

By the time that there were 26 harms, the older seeds in `regressions.rs` all meant other runs, and still passed.

| option | |
|---|---|
| find the seeds again after each change | Done twice, and stale within the day. The rarest takes some 400,000 schedules. |
| bias the random faults towards each bug | Done for the straggler, which was a real gap. The rivals need five faults in order. |
| a script with one fixed run, as in etcd's raft | It would name messages, and so break with each change to them. |
| **a script that waits for what workers do, under 200 seeds** | Chosen. It names only workers and their states, and the seeds cover the races between its lines. |

`crates/sim/tests/scripts` has 21, which take about 6 s in all. `src/script.rs` describes the language. Each `await` is a mark, and
a script fails if under a quarter of its runs reach them all. Marks do not show that a script bites: four reached all of theirs, and
missed their bugs until they were retimed. So each has a planted bug that it must catch.

Four old seeds have no script, since random schedules catch their bugs early: a view that takes effect unacknowledged, rivals
that share a name, newcomers that replace a silent majority, and acknowledgements across a gap. Seed 154,718 was the checker's own mistake.

One draft found a slow recovery, since mended. A returning worker fetches a copy from the only member that has committed a
step, and that member dies. The survivor is below `min_workers`, and a step behind, and answered `Away`. The worker waited out `AWAY_FOR`,
30 s, before it started over and let the ring go on.

## Planted bugs

`make planted-bugs` plants 73, in four copies at once. It takes three minutes on 8 threads, and allows each bug only
as many schedules as `cargo test` runs. All are caught, each by the promise or the test that it names:

| caught by | bugs | |
|---|---|---|
| random schedules | 32 | the latest at seed 2,163 |
| a script | 21 | the seven above among them, and the four that were found with flushes and leaves |
| the simulations of the collectives and of the rendezvous | 12 | |
| a unit test | 8 | One is also a script's. The other seven: a corrupt shard, a repeated notice, another run's residual, a stale member that answers a collective, history shared on a machine, rivals named for a version, and time for absent workers to ask. |

The first whole run caught 66 of 72. Four of the six escapes needed a script, or a better one. Two were
[holes in the checker](fault-testing.md#tests-that-changed-with-flushes-and-leaves). One of the four is masked as the writer's is:
since a leaver sends the view to two members, its word to its neighbours matters only if it cannot reach those.

## Fuzzers

`make fuzz` has eight targets, under AddressSanitizer. The runs were short: one to three minutes.

| target | input | inputs in its longest run |
|---|---|---|
| `member` | messages, records and faults, fed to a `Member` | 1,157,092 |
| `record` | a stored record and founders' claims | 1,771,423 |
| `codec` | saved state, results and children's sums | 218,623 |
| `worker` | greetings, frames and calls, to a live worker | 18,547 |
| `coordinator` | bytes before the handshake and after it | 13,148 |
| `residual` | residual files, under a real `join` | 1,458 |
| `store` | replies of a coordinator or of etcd: raw HTTP/2, gRPC statuses and bodies, logins, metrics | 5,414 |
| `job` | a whole job's greetings, calls, answers, votes and chunks, altered by a proxy | 1,872 |

Random bytes never get as far as a replay or a running attempt, so `job` alters real traffic. At first
its input listed the edits, and over 3,000 jobs found nothing: few edits hit a message, and the timing
of threads made every input look new to the fuzzer. Now the input only seeds the proxy, which favours
rare kinds of message. Within a minute that found two panics: on history for a turn other than the
one asked for, and on a position beyond the ring's. The first is now ignored, and the second ends the
worker with an error. No other target has failed.

Not fuzzed: replies of etcd that come through TLS, and the slow-link probe's answers.

## What this does not show

- Sockets, threads and the codec are not run. [One core](one-core.md#not-simulated) lists what else is left out.
- The store is one value, and every restore of it is noticed. Whether real etcd lives up to that is for
  `crates/store/tests`. An old store never holds another run's record.
- A member that steps down because it lost most of its neighbours at once is the runtime's doing, and is
  not modelled.
- A restart of the whole job assumes that all its old processes are dead, and `Fault::Gone` that a
  refused connection means a dead process.
