# Testing real faults from the outside

The simulator covers the protocol. It cannot see the runtime: sockets, files, catching up, `join`. So
someone who had not written the code listed the promises, and built a load and a checker from those.

## What to record

Whole gradients would make the check trivial, and cost 4 bytes a value for each worker and step.

| to show | considered | chosen |
|---|---|---|
| who counted | one exact slot for each worker: 4 kB a step at 1,000 workers, recorded by each | four random tickets below 4,096, whose sums float32 holds exactly |
| no gaps, no missed refusal, nothing stale | comparing lists of outcomes, which a model copy breaks | the model *is* a running digest, and travels through the callbacks |
| conservation | totals over a run, in which errors can cancel and a write-off hides anything | every step by itself, on 16 values, and a digest of the whole residual between steps |

While there were handoffs, the checker kept a leaver's residual as a pending gift, which had to explain exactly one jump
in somebody's residual. [That went with them](#the-checker-without-handoffs).

## Bugs found

No run gave a wrong answer. All of these cost time, or the job.

1. **A restarted majority waited for ever for dead workers' history.** Each share of a step is kept by
   three members. One that did not answer meant "ask again later", which is right while the ring can
   drop it, and never ends when the ring is blocked until the asker is level. Now a dead keeper has
   nothing, and a blocked ring makes the asker take a copy of the model. Seen once in 586 faults.
   Test: `test_a_worker_whose_missed_steps_died_with_their_keepers_is_given_a_copy`.
2. **`join` deadlocked on an old copy.** It returns once the ring has dropped the worker's earlier life.
   A blocked ring does that only by admitting the new one, which must be level, and replay happens only
   after `join`. A copy cached for an earlier newcomer, five steps old, closed the circle. Now the worker
   asks for a fresh one. Seen once in 968 faults.
   Test: `test_restarted_workers_that_the_ring_needs_get_in_although_their_copy_is_old`.
3. **A returning rack took minutes, and slowed the ring.** All 16 workers ranked the keepers alike, and
   so all asked the same one. After 80 s, 8 were back. With the keepers shuffled, all 16 were back in
   about 6 s, in each of the first three trials. `make recovery ROWS=silent-rack` shows it.
4. **A healed cut evicted a healthy member.** A link that had been silent for just under `patience`
   outlived its worker's absence. TCP had backed off, the silence ran out in the new ring, and the tie
   went against the bystander: 4 times in 56 silent hosts. Such links are now dropped when the worker
   returns: 0 in 56, with the same seeds. That is too few to prove much, and the window is too narrow
   for a test, so the recovery table counts bystanders.
5. **A hand-over stalled the ring for seconds**, in 4 of 192 kills during one. A leaver gave its heir 5 s,
   dead or not, and the ring waits for the leaver. Watching the heir left 1 in 192. In that one, we
   believe, the heir had yet to hear of the leaver's last step, so it dropped the request and said
   "done". Now it says "later": 0 in 192, and the longest wait was 0.73 s.
6. **Memory grew with every change of ring**, by 5.8 MiB over 500. It was history, kept for newcomers that
   have no model and so never replay. It would have stopped at 128 MiB.
   Test: `test_memory_and_descriptors_stay_flat_over_500_changes_of_ring`.

The first versions of the tests for 1 and 2 were worthless: they passed without the fix. Each was run
against the old build until it failed there for the right reason.

## Two failures that were limits

Twice a job refused for ever after the embedded coordinator had come back empty. Both refusals were
right, and are in [the guarantees](../docs/guarantees.md), so the tests were replaced.

- A worker died in mid-commit during the outage (1 of 9 such faults). The lost record might have decided
  that step. For a while the test let the job refuse. It was a flaw of the design after all, which
  [backing a record](changing-the-ring.md) has removed, and the strict test is back.
- A majority was killed within two seconds of the coordinator's return, before the members had restored
  it. The lab had taken the outage for over too soon. Now it is over only once the store holds the record
  again, and the run fails if that never happens.

## The lab's own mistakes

- A worker printed its progress in two writes, a kill fell between them, and the half line killed the
  thread that reaps processes. It looked like a hang of the library.
- The first step after a fault may have been nearly done before it, and makes recovery look instant. The
  clock stops only at a step that lacks someone, or that someone submitted to after the fault.
- `three-way-split` once failed before its first fault, at a load average of 400: etcd 3.4.23 had crashed. Its
  stack showed a nil logger in `sendReadIndex`, so `--logger=zap` was added, untested. Starting clusters under load
  proved nothing: all 201 started with the flag and all 201 without, on two cores shared with 24 busy loops. The
  warning needs a read that waits 7 s for the member's Raft loop. So we stalled that loop, by blocking its log
  during an election, and then sent a read. **Without the flag 20 of 20 crashed in `sendReadIndex`; with it, none
  of 20**, and each logged the warning. So the flag is the cure, and the crash is not tied to the start. A member
  that dies at the start is now named with its own last lines, and is not restarted, which would hide the cause.

## An independent audit

Someone who had written neither the code nor its tests listed the promises again, and ran these, with
new seeds, on a machine with up to 2.5 times more work than cores. **None found a promise broken.**

| | at a022221 | at 7bfb4eb |
|---|---|---|
| `make faults` | 1,008 faults (`--seed 7`) | 1,008 faults (`--seed 8`) |
| simulator | 300,000 schedules, from seed 5,000,000 | its code and the protocol's are the same |
| a throwaway harness on the public interface | 444 faults, 3,563 steps | 373 faults, 2,431 steps |

The harness ran 7 workers at default settings through kills, restarts, pauses and `leave()`, some of them
never calling `catch_up()`. It checked every value, of up to 2.4 million. Conservation, over a whole run,
was off by at most 1.4e-5 with gradients of size 1, and nothing was written off.

- **A caller that never calls `catch_up()`, and computes 30% slower than the rest, never returned** from
  one pause. After 40 s it was 89 steps behind, and nothing had said so. Now it is warned.
- Healthy workers were left out 36 times in the 2,016 faults. 31 were around a split that stalled the
  job. The others came with `flap` (3), `kill-several` and `silent-host`, and were not traced, so bug 4
  may be rarer and not gone.

### The tests that had been changed after failing

| change | verdict |
|---|---|
| `kill-in-outage` kills a computing worker; mid-commit may be refused | As strict on safety, **weaker on recovery**. The weakness is real: at a022221, 8 of 66 kills aimed at the commit, with 5 workers, were still refused for good. None gave a wrong answer. |
| an outage ends only when the record is restored | Right for the lab, but it left the case that had failed untested. That case has a test now. |
| the sender of a lost message suspects; a redial across a cut is silent; only neighbours are suspected while stepping | Justified: the runtime does each. A firewall that *refuses* is outside the model, and is now in the guarantees. |
| the lasting fault starts from a quiet ring | No sign that it hides anything: 200,000 schedules pass if it may start while members are stopped. |
| a leaver gives up | Justified. Without it, of the first 20 failures, 17 had every worker leaving, and 3 had too few members. The real `leave()` raises in both cases, after 12 s and 6 s. So the simulator does not show that a hand-over ends; the real faults do. |
| "aborted, then committed" is excused, as are write-offs, if the store forgot | **Real exceptions to promises 2 and 3**, which the guarantees had not stated. Without the excuses, 1 of 400,000 schedules fails on the first (seed 5051642), and 19 of 40,000 on the second. The excuse also applied to a store that had *not* forgotten; now it does not. |

## A second audit, of backing

Someone who had not written [the rule](changing-the-ring.md) reviewed it, and the tests that changed with it.

**Kills aimed at the commit, with an empty coordinator: 0 of 60 were refused**, where 8 of 66 had been.
Of 5 workers, the root of the votes or a leaf was killed at each of six stages, from `staged` to
`committed`, five times, while the coordinator was down. `ringsum check` passed every run.

| change | verdict |
|---|---|
| `kill-in-outage` kills at any moment | Stricter: it no longer steers round the commit. |
| a kill in mid-commit must be survived | Stricter. It now also ends the job cleanly and allows no write-off. |
| the checker's `entered` | Stricter: three excuses are gone. But it knew a record only by its id, and so could not see two records that shared one. Now it compares them. |
| the checker's `stored` | **Laxer**: it no longer saw a successor being written over. That check is back. |
| `cannot_restore` | **Too lax.** Any rival in the store excused a run, though all members lived and agreed. Living members that had yet to hear of their ring counted as dead, as did one that had merely left, which hid the bug of the leaver's backing. Nobody had to say why they refused. All four are tightened. |
| `is_dead_end` | **A little lax**: a record in the store excused a run even while members backed its rival. Not any more. It also excuses a seated worker that nobody is left to tell, which is a real price of backing, and is now in the guarantees. |
| the simulator's newcomers ask a member for the record | Justified: the lobby does. Only a founder takes its record from the store, and no later record seats a worker that is still in the lobby. |
| the simulator's workers back off | Stricter, and it is the production code. |

The guarantees had understated what restoring an empty store needs: workers that were left out count
against it too, so a majority of the last ring is not always enough.

Two of the audit's own checks failed, and were loosened. Both corners are in the guarantees.

- It wanted a job to recover when only a worker without a seat knew the last ring (2 schedules). Such a
  worker tells nobody. It could, but that takes an empty store and two deaths to matter.
- It wanted a whole job that restarts on an *old* store to keep every step that a file shows (3 schedules).
  That would take a record that names all its ancestors.

## A third audit, of the whole

At `315d9df`, by someone who had written none of it, at load averages of up to 120 on 32 cores.

- **The campaign:** `benchmarks.faults --seed 31`, 1,008 faults. `benchmarks.planted`: 5 of 5 caught.
- **The simulator:** 200,000 schedules from seed 9,000,000, at `dc94a93`, whose protocol is the same.
- **A throwaway harness** on the public interface: 69 jobs of 3 to 64 workers, on all three schedules, and
  31,653 steps. It dealt 5,401 kills, of up to all workers but one at once, 142 exceptions in a `with` block,
  98 Ctrl-Cs, 86 pauses and 86 leaves. The coordinator was restarted, or etcd wiped, 531 times, as
  up to just under half of the workers died. 50 of the jobs were short, for faults at a `same_start`
  founding. It did catch a planted bug.

| promise | checked by | |
|---|---|---|
| the same number, members and bits everywhere; steps and refusals in order, with no gaps | both | kept |
| one gradient from each member; none that was aborted, refused or stale | both | kept |
| none from a replaced worker; at least `min_workers`; one side of a split | campaign | kept |
| streaming in any order, with skipped tensors as zero | harness: 13,147 such calls were retried | kept |
| conservation, across kills, failed `with` blocks and hand-overs | campaign, on samples; harness, on every value: off by 5e-05 at most | kept |
| a call that does not count changes no residual | both | kept |
| a lost residual is written off aloud, and no other is | campaign; harness: no write-off | kept |
| recovery within its bound; brief pauses, slow compute and a store's outage remove nobody | campaign | kept |
| an empty store is survived by a majority; fewer refuse, and say why | both | kept |
| all founders start from one model | harness | kept |
| recovery from a death at the founding | harness | **broken**: 1 below; since fixed |
| a call never alters its input | harness: 3,735 retried calls had been given `step.sums` | kept by those; **broken** by an abort: 2 below; such input is now refused |
| slow links; PyTorch's replay and copies | only `test_slow_links.py` and `test_survival.py` | pass |
| the same bits across CPU types; residuals that drain; an old etcd | not by real faults | |

The harness's longest wait between two steps was 4.0 s, and it saw no healthy worker left out. Findings:

1. **With `same_start`, the death of the first founder hangs the rest**, if no other has its model yet. They
   form a new ring, but each waits in `join` for a copy that none can give. We gave up after 120 s.
   The jobs counted above spare that founder until it has given its model.
2. **An aborted call overwrites an input that is the last `step.sums`**, in 6 of 7 aborted trials. The private
   copy covers only retries within a call. A caller who calls again, as told to, submits partial results.
3. `benchmarks.planted` had stopped compiling its fourth bug, and so `make faults` failed. Mended.

The first two were then fixed. Founders that can get no model start their `join` afresh: going on from one of
their own would have been quicker, but the first founder may only be cut off. Sums that a failed call may have
spoilt are refused as bad input: writing them back was no cure, since that call's step may yet commit.

The harness had two mistakes of its own, and was run again without them. Sums that were passed back grew
until they overflowed. And three times it killed a majority along with the store, so the job rightly refused.

| changed test | verdict |
|---|---|
| the store's tests read and swap, where they used `put` | As strict, and each swap must now succeed. But a stranger to etcd is now denied at the read, so its write is not tried. Both take one path. |
| `test_killing_together_...` | As strict: it fails if each worker is waited for in turn. |
| a run ends as *misled* | **Wider than the guarantees were.** It asks only that the store came back old. 3 of 45 such runs (9016718, 9040682, 9085353) met none of their three conditions, since a dead member counts for both rivals, whether or not it backed one. All 45 had a dead member, a low `min_workers`, or half of the ring on each side. |
| `undoes_records` | A little wider in form, since it also excuses a store that is *ahead*. All 200,000 schedules pass without that. |
| `known_record` | Laxer, by a corner that the guarantees state: workers without a seat do not help. |
| `is_untroubled` waits for a worker that is about to be let in | As strict. Both planted bugs about seats and outages are still caught, one in 1,947 of 5,000 schedules. The guarantees now state the corner. |

### The repeat, after the fixes

At `59d8be3`, by the same auditor. The campaign (`--seed 47`, 1,008 faults) and 200,000 schedules from seed
47,000,000 broke no promise. Nor did 13 jobs of the harness, with 429 kills and 114 restarts of an empty store.

- **Finding 1 is fixed.** In 151 foundings of 2, 5 and 33 workers, the first founder was killed before, while or
  just after it gave its model, in 31 of them with its first heir. Each became whole, with one model.
- **Finding 2 is fixed.** In 29 trials, a call that had been given `step.sums` failed and was made again. All 56
  callers whose step had aborted got `BadInput`. The two with an unknown outcome got the step that had committed.
- **The first fix brought a new hang**, since it took silence for death. If the only holder of the model is
  paused, the others found the job anew and wait for it, while it wakes and waits for a seat in the old job.
  With the first of five founders paused for 13 s, 4 of 4 jobs hung, and at `315d9df` none of 4. With that
  founder dead and its heir paused for 8 to 13 s, 6 of 23 hung. Each had `min_workers` below `workers`. No job
  stepped with two models, and restarting the stranded worker cured both jobs in which we tried it.
  It has since been fixed: see below.

| changed test | verdict |
|---|---|
| `asked_in` is set only by a request that the member takes on | Stricter: it excuses fewer states. Both planted bugs are caught as before, one in 1,947 of 5,000 schedules and one at seed 40,723. |
| `undoes_records` was narrowed as we had suggested, and put back in `a2f3ba9` | Rightly: our suggestion was wrong. In seeds 966098 and 4057777, a restart from an old store makes a second ring 2. The store then comes back with the earlier ring 3, and all restart again. That record is old despite its number, and the guarantees state the corner. |

### The last repeat

By another auditor, who had written none of the fixes. The first founder was killed or paused at a `same_start`
founding, in some jobs along with a second worker. It took three commits to end the hangs:

| commit | fix | what was then found |
|---|---|---|
| `3c3694e` | A silent holder of the model is waited for. | That hang was gone. But if the first founder died while one with no model was paused, all waited for that one, even once it was awake: 2 of 2 jobs that had left it out. |
| `b46d05d` | An absentee is asked whether it has the model. | One that had been paused before it heard of the first ring stayed in the abandoned job: 1 of 1. |
| `459c44f` | A worker that never had a seat looks for the job afresh. | No hang. |

At `459c44f`, **all 58 foundings became whole, with one model**: 37 of 5 workers, and 21 of 33 beside the
campaign. They included the faults behind each hang. The last fix had no test, and a founder could
give up while a member had the model. [Both are mended](coming-back.md#the-first-model).

The campaign (`--seed 53`, 1,008 faults) broke no promise there, and every recovery met its bound. Spared workers
were left out 25 times: 20 around splits that stalled the job, 3 with `flap` and 2 with `storm`, which were
[traced later](a-cut-that-heals.md).

## A fourth audit, of an etcd that comes back old

At `4d2cfde`, by a reviewer who had written none of it. The jobs had 5 or 7 real workers and three members of
etcd 3.4, and `ringsum check` judged each record.

| what befell etcd | result |
|---|---|
| all members restored from a snapshot, or the record put back by hand, under a stale minority | kept |
| 48 restores from copied disks, around a change of ring, and 6 around a founding | kept |
| restarts ten seconds apart, or elections, with a dead majority; a random load balancer | kept |
| two members restored while the third, frozen or cut off, **never restarted** | **two rings committed**, in 2 of 2 runs |
| one member restored as a cluster of its own, while the other two ran | **two rings committed**, in 1 of 3 |
| the key deleted, and the first record put back once a reader had filled it | **two rings committed**, in 1 of 1 |
| no `/metrics` | no wrong answer, but a healthy ring wrote its record 300 times in 20 s, and one below `min_workers` made 962 rings in 22 s and never refused a call |
| all restarted with good disks while one worker died, with `min_workers=1` | refused for good: the quorum is then the whole ring |

So one living witness does not show that the answer came from a cluster that remembers, and etcd's count of
writes starts again when a key is deleted.

One fetch of `/metrics` cost etcd 4.7 ms of CPU, on a busy machine. The store's part of a change of ring went
from 3 to 15 ms. A thousand clients that read at the pace of one stalled ring took 1.25 cores of etcd, where
plain reads took 0.39. At the pace of a ring cut into groups of 16, the median read rose from 2 ms to 3.5 s,
and a third failed or were doubtful. None of 6,307 reads during 84 elections was doubtful.

With `is_doubtful` always false, the test of the stale minority fails on agreement, as it should.

| changed test | verdict |
|---|---|
| no run ends as *misled* | Stricter. |
| the simulated store gives a fresh version at the first read after a restart, and never version 0 | Faithful: the client does both. But it **assumes that every restore is noticed**, so it cannot find the three wrong answers above. Nor does it ever doubt without cause. With a tenth of reads doubtful, 100,000 schedules gave no wrong answer, and 389 did not recover in time. |
| `is_whole` needs `vouches_for` | Stricter on healing. The lasting fault no longer strikes a store that has just restarted, which is the price that the guarantees state. |
| `was_doubted_twice` | **Laxer, and rightly.** In seed 994936 two restores leave five living members split 2 to 3 between rivals, and neither can be shown to be the first. The excuse still takes two restarts, a split, and a refusal aloud by all. |
| `delayed`, in `Lineage::stored` | Stricter: it excuses a write only between a restart and the next read, and not for the rest of the run. |
| the lab waits until the record is not doubtful | Right, and it now fails a job that never writes the record back. It keeps the next fault out of a window in which etcd used to allow a dead majority. That is the same price. |
| the test and the planted bug of `is_outdated` are gone | Right, since the code is gone. It guessed at an old store only when a restarted worker applied, and two new planted bugs cover its successor. |

### The repeat, after the fixes

At `dcf2f78`, a majority of etcd's members must be witnesses, and the value names its cluster and the life of its
key. **Each attack above then kept every promise**, and so did 16 more restores around a change of ring. Without
`/metrics` nothing is written, and a short ring refuses its calls. The refusal with `min_workers=1` stays, and
is in the guarantees. The majority has a price:

- Workers that reach only one member of etcd always doubt it. A kill then cost 4.9 s, and with
  `min_workers=1` there was no step in 40 s.
- A read costs etcd 12 ms of CPU, where a plain one costs 1.8. The thousand clients took 2.2 cores at the pace of
  a stalled ring. In groups of 16, over half of their reads failed or were doubtful.

| changed test | verdict |
|---|---|
| the planted bug that names a record after the store's version now names every record 0 | **Weaker.** It still shows that the checker sees two records of one name. But a write that is delayed past a restore does meet its version again, so the old bug is still one, and 600,000 schedules miss it. The library does not have it. |
| two rare planted bugs are caught by unit tests, and not by the simulator | As strict: both are caught, and no longer by the luck of a seed. |

## A fifth audit, of the final code

By a reviewer who had written none of it, at `3eb9d08`, and again at `46d67a7` after the one fix that it led to. The
harness uses only the public interface and has a checker of its own, which recomputes every value. The lab lent it
a network and etcd. Its 25 checked jobs, of 3 to 17 workers, made 22,510 steps beside [the campaigns](archive/figures-on-faults.md#a-thousand-faults).

| promise | checked by | result |
|---|---|---|
| agreement, in order and with no gaps | a digest of every step and refusal, chained into the model | kept |
| exactly once; nothing aborted or stale counts; at least `min_workers` | a ticket for each submission | kept |
| conservation; an abort changes no residual | all values over each of the 22 jobs that ran to their end; a digest of the residual at each call | kept, with no write-off |
| input is never altered, even `step.sums` | 2,077 retried calls that had passed sums back, and 28 aborted ones | kept |
| an empty or old store misleads nobody | 393 empty restarts, 59 restores (30 under a stale minority), 27 restarts of all etcd with a kill; the last audit's attacks, judged by `ringsum check` | kept |
| one first model | 130 foundings of 5 or 17, struck in nine ways | kept |
| a restarted worker gets the model and its residual | 1,830 kills, and 58 times three restarts in a row | kept |
| silence is found in 3.6 s, or 30 s behind a slow link | a link at a tenth, then a cut or a pause | 6.6 to 14.3 s while slow, and 3.3 and 4.2 s once healed, to the new ring |
| those that were left out return | 15 times 7 workers of 15; a machine of 1, 2 or 4 workers | **not always**: see below |
| nobody is removed needlessly | 53 cuts of one worker, and 37 of several, that healed as `patience` ran out | one neighbour lost its seat, and 14: a stated limit |
| Ctrl-C interrupts any call | 38,532 interrupts at random instants | **844 left the worker locked**; none of 36,478 at `46d67a7` |
| `ringsum run --restarts` | kills after a `leave()`; failures as the job ends | the first kept; the second is **slow** |

- **Workers that share a machine may never return.** Each replays for itself over the one link. With no compute, four
  that were cut off for 5 steps were 180 or more behind after 150 s. Two got back in one job, and not in another.
  With about a second of compute all four did. Restarting them one by one left one out for over 40 s, while the others still
  replayed. Stopped together and then started in turn, each was back within 3 s, though with a tiny model. This is
  documented, and not fixed.
- **Two workers that fail as a job ends keep each other restarting**, since each counts as still running. They wait
  out `join_timeout` for every restart allowed, and the launcher returns their `JoinError`'s code. Not fixed.
- At 0.8 Mbit/s, healthy workers behind the slow link were still taken for silent, as [was known](a-shared-slow-link.md).
- Two runs were lost, and are not counted as passes. One worker ignored a Ctrl-C. We did not find where: the library
  lost none of those 75,010, and NumPy's `tofile`, which the harness calls, mishandles them. In one founding the paused
  worker died at the instant that our shell ended, which we take for a hang-up signal.

| changed test | verdict |
|---|---|
| `test_restarted_workers_that_the_ring_needs_get_in_although_their_copy_is_old` | Stricter, and right: it is its first form to the letter, and no longer excuses a replayed step of an earlier life. |
| the founding tests, moved to `test_founding.py` | As strict: the same faults, `patience` and assertions. |
| the founder that was left out with no model starts in a fixed order, and has a lobby case | Stricter. The order only makes sure that w4 has enrolled before it is paused. With `b46d05d` undone both cases hang, and with `459c44f` undone the lobby case does. |
| `test_faults.py`, `test_slow_links.py` | Only new tests and a renamed class. The checker has not changed. |
| the simulator's regression seeds | As strict: each of the 17 fails with its own bug planted, and passes without. |
| two seeds became unit tests | Each fails with its bug, as do the other four rare ones. One of those is the bug that the last audit found uncovered. They test the rule, and no longer a whole run. |

## The fault tests that changed after `861c6aa`

Judged by a reviewer who had written none of them. Each forgery named here passed the checker before its fix, and is now in `test_checker.py`.

| changed test | verdict |
|---|---|
| steps that skip a worker are balanced together | Follows from skipping. Errors that cancel within such a span cannot be seen. In four records all 792 steps were balanced, and each of 101 doubled sums was caught. |
| a leaver's unseen residual explains one change | **Laxer; tightened.** It excused a wrong sum at any later time. It now lapses once every other worker has taken part in a step. Until then it still excuses any one change. None of 25 real handoffs needed it. |
| a handoff that is zero, or that a spike dwarfs, needs no heir | **Laxer; tightened** by the same deadline. Any later spike excused a lost handoff. |
| a checkpoint replaces a residual | **A hole; closed.** A new launch could begin with the very residual that it wrote off. It showed when an older forgery went uncaught once, since its worker had been killed between a step and its look at the residual. |
| the simulator's lasting fault ends at a new ring's first step | **Laxer; tightened.** It used to need two steps, so a ring that hung after one would pass. The second must now follow within 5 s. Found by reading; no bug was planted. |
| the simulator's bound, and three cases added to the documented one | Stricter for most faults than twice the timeout and 5 s. The cases weaken the written promise, and say so. Several pair partitions now get a bound each, which can be more than before. |
| `ringsum check` holds the bound | Stricter: no test held it before. But with 8 s of allowance only gross delays fail, and an election gets 6 s where the guarantees say 1 to 2. |
| `is_dead_end` does not count a member that lacks its snapshot | Wider, and rightly: nobody is left with the model. It trusts the member's own `needs_snapshot`. |
| the two tests in which all workers restart, and the simulator's `bootstrapped` | Follow from a documented change: a new run begins. They now check each write-off's norm on every member. |
| `history=128` for the hung trainer | As strict: it was the default. The smaller new default is documented. |
| `brief-pause` only in rings that wait | Follows from a documented change: a ring that may skip evicts a frozen worker in about 0.3 s. `test_bypass.py` covers those. |
| the checker allows five skips in a row | New, and looser than the documented two. The always-late test holds that figure: it fails with three planted. |
| the always-late and full-backlog tests | As strict as the documents. The backlog grew to 256 MiB, and its test keeps the same slack of one step. |
| `stall` in place of `slow-compute` among spikes | Right. With 2e6 values, a trainer that hung for half of `step_timeout` was evicted at step 167, which only a full backlog can cause. That is [documented](../docs/failures.md), and no other promise broke. So `slow-compute` suits a ring that skips only while the backlog has room. |
| a gradient is stale after an interrupted call | As strict: the same assertions, and the store now goes down before the call. |
| slow links at both timeouts; no bystander in a split; a NaN under `ddp_hook` | Stricter, stricter, and a documented change. |
| `test_frameworks.py`, `loader_training.py` | Stricter: every old assertion stays, and all must end at one step. |
| the collectives' simulation shows a view before its steps, and readmits only a worker that knows it is out | Faithful to the protocol, by reading alone. It is a new test. After any fault it accepts a forgotten answer. |

## Seven changes that no note had named

Judged by a reviewer who had written none of them. Each restoration is a commit of its own.

| commit | change | verdict |
|---|---|---|
| `afa7343` | `slow-compute` became `stall` among spikes | **Weaker, and the old test was wrong.** Restored to the letter it fails: a stall of 300 s fills the backlog, and the trainer was evicted after 2,806 skips, with all 9,150 steps balanced. Only a ring that waits promises otherwise. But three steps are no stand-in for a long stall, so `slow-compute` is back beside `stall`, for 10 s. |
| `8981d18` | a wait of 0.2 s became 1 s, and `min_workers` rose | **The wait is restored**, and passed 10 of 10 even with the old `min_workers`. The new one stays: it keeps a busy machine from skipping a second worker, and no assertion depends on that. |
| `824b80f` | a kill in a handoff needs 5 workers | **As strict.** Its test always had 5, and no lab of `make faults` has fewer. With 3 or 4 the leaver and the victim take the majority with them, so the fault demanded a step that must be refused. Both sizes stuck just so when tried. |
| `ea899b6` | 20,000 seeds of the rendezvous became 8,000 | **Weaker; restored.** They pass, in 11 s. |
| `37d5fa5` | 28 rounds of history became 24 | **Weaker by one; tightened.** The budget fell from 7/8 of a gradient to 3/4. The old limit was exact, and the exact one is now 25. The same commit turned "exactly 128 rounds" into a range, which a planted limit of 145 passed. **That case is restored**, and catches it. |
| `e42ace1` | an admission is due at 9 s, not 7 | **As strict**: both are the exact moment, and the design moved from two periods to four. Five planted periods fail it. Neither form noticed one, so it now looks just before the moment too, and three fail. |
| `37b076b` | a framework's last step `==` became `>` | **Weaker; replaced.** The equality had become false, since lost batches add steps. But any number of extra steps passed. They must now match the lost batches, to within the rounding of each absence. |

## The checker without handoffs

One unseen handoff excused an imbalance of any size, one lost share excused a whole launch, and a residual that was lost unseen
excused its step. With a flush as the only way out, a residual has three fates: the next step, zero by a flush, or a write-off.

| to show | considered | chosen |
|---|---|---|
| what an unseen, lost residual may excuse | nothing, by having the lab read the files; but the checker would need their format | its announced norm, with the slack of a norm that is a step old. That norm is of all values and the drift is of 16, so the bound is loose. It is also rare: see the counts in [faults.md](archive/figures-on-faults.md#a-thousand-faults). |
| that any worker can save, at any time | ordering some to save | all take a `state_dict()` after every step, and it is compared like the sums |
| that a checkpoint is honest | resuming from each, at a launch a time | its `exact` is held against the ledger at every step, and each load's write-off against `exact` |
| rollbacks under faults | an order from the lab, which workers see at different steps | a flag in an exact tensor, so that a worker which replays the step loads at the same place |
| starvation | a count alone, which had to allow five | two, and a third only if the record shows that it took over twice as long, and a second more |
| the early bypass | its bound for every pause in a ring that skips; but it starts 3 s after a worker's first step | faults of their own, which wait for that. The simulator waits 61 s, until earlier faults have left the jitter. With the bypass disabled, 5 of 3,000 schedules fail. |

The new rules were wrong six times before they were right, and the library was not at fault in any:

- The codec flushes by itself after a spike, and that delivers an absent tensor's residual too. It also does so for the sparse
  table, whose size swings with no spike added: once in some 10,000 steps that met a step in which all abstained.
- A worker may list a write-off of its own beside the one that the members list. Members need be told of only one.
- A leaver that had been evicted replays steps that its caller never sees, so its flush is not among the next few.
- The lab took a kill during a resume for over before its victim had reached the failpoint.
- A worker that was evicted, and left for nothing after a rollback, was taken to have been gone all along.
- A failpoint 40 steps ahead outlasted the lab's patience, where every step was a flush of 7 s.

The first bug that we planted in the bypass was missed: any read of the store sets the bypass off too, so it came late, but within
the 8 s that tests allow. So the tests see only a bypass that is many seconds late, and the simulator holds the row exactly.

### What was promised, and what was found

By a reviewer who wrote none of the library. Besides [the run of `make faults`](archive/figures-on-faults.md#a-thousand-faults), 15 labs of 5 and 7 workers
took 749 faults, mostly of the new kinds, among 23,573 steps, 3,787 flushes, 839 loads and 173 leaves, as the design was being built.

| promise | checked by | result |
|---|---|---|
| agreement, on `flushed` too; `members` is exactly who counted | digests and tickets; under PyTorch, 145 steps of the rehearsal at 36 workers | kept |
| conservation; a residual is delivered or written off aloud | the ledger | kept |
| any member can ask for a flush, which leaves zeros, evicts nobody and waits for no evicted worker | the ledger; `flush`, `pause-in-flush` | kept |
| any worker can save; `exact` is true | every worker's state after every step | kept |
| an exact checkpoint goes on with the same bits | 30 resumes and 30 rollbacks, at 3 to 18 workers, among spikes and absences | kept |
| a load lists one write-off, or none | each load | listed, but **at the wrong step** by a worker that is behind |
| `leave()` flushes, or says that it did not; a zero residual is never written off | the ledger; by hand, all leaving at once, and below `min_workers` | kept; if all leave, each logs that the job must be restarted |
| an absent gradient's residual waits; a zero gradient's drains | sums of absent tensors; by hand, 288 fell to 1e-12 in 40 steps | kept |
| healthy steps need no store | `store-outage` | **broken by taking a gradient back.** `abstain()` after `add()` is now refused. An interrupted call still stalls the job. |
| the bound on recovery | every fault | **missed 12 times in 310**, each when interrupts kept restarting a flush |

Before this design, `make faults` broke no promise in 1,008 faults at `46d67a7` (`--seed 73`), nor in 1,008 at `3eb9d08` (`--seed 71`).

## Tests that changed with flushes and leaves

Judged by a reviewer who had written none of them. Each mend is a commit of its own. A verdict with no figure is from reading.

| commit | change | verdict |
|---|---|---|
| `9898775` | in the simulator, `min_workers` counts only late members | Follows the guarantees. But **weaker; mended**: who was late was taken on trust, and "the roll forgets who was late" escaped 20,000 schedules. The list is now held against what each handed in, and that bug fails seed 0. |
| `73d0546` | a leaver that times out counts as a close | **Weaker; mended.** It excused the very stall that this commit fixed. With the fix undone, 0 of 1,000 schedules of leaves and wiped stores failed. No leaver gives up in such a schedule now, and 371 fail. |
| `874ddfe` | the ledger | **Stricter**: a token must come from the worker that owes it, and only a write-off of that name clears it. A load clears all debts. The simulator checks that `exact` is honest, but the announcement itself is the runtime's, and only the real faults check it. |
| `eb7df17` | the early bypass's bound | Stricter. |
| `0ccacca` | checkpoints in `test_wrapper` and `test_checkpointing` | Follow from the withdrawal of saved residuals. A resume is still bit for bit, after a flush, and one without must be announced. The write-off's norm is no longer compared, since it has none. |
| `0ccacca` | `test_skipping` | The checkpoint tests are as strict. **The skipped leaver's test had no successor; restored** in `test_leaving`. |
| `9898775` | the leave in `test_history` | **Weaker; mended.** A leave that timed out would have kept its flush out of the peak. |
| `1e1457c` | skipping equals handing in nothing | As strict, and on every worker. |
| `eb0cb5d` | the workload no longer abstains after `add` | Follows from that call's refusal, which has a test. Under faults, only signals now take a gradient back. |
| `52214a7`, `a5e7d6b` | a spike of 350; a wait for the victim | Stricter. |
| `e8349ba` | w2 is late, not w0 | As strict. |
| `9e418d6` | the wrapper's inputs | As strict. A wrong hyperparameter has its own case in `test_replicas`. |
| `a530392` | one signal at each point | As strict, and the test was wrong. A second signal has its own test. |
| `f6380d8` | the sparse table is exempt from the rule on absent gradients | **Narrower, and left so.** The record cannot tell the codec's own flush from a leak. The table is still held to conservation, and the other tensors to the rule. |
| `1b1cbb6` | a caller that is told of a forgotten answer counts as gone | As strict: only for that call, at which a real one raises. |
| `1939d08` | `has_rank_0` is off in the labs | **Weaker; mended in part.** No checked record had a rank 0, which every real job has. One test in `test_faults` now does. `make faults` still has none. |
| `daabef2` | the ledger of `ringsum check` | **Stricter**: nothing but a write-off excuses drift. That excuse is loose, at four times the announced norm, or the largest yet seen if none was announced. A residual that is never seen again, and never written off, leaves all later steps unbalanced and unreported, except in the tests that count balanced steps. |
| `2d82171`, `2b5bbc6`, `d9f4304`, `6a81625` | slow compute, extra steps, two skips, a richer `make faults` | Stricter. |
| `463a147` | a leaver counts as evicted until its own flush | A little wider, and rightly: it only excuses a checkpoint that is called inexact. |
| `fe4adbe` | a nearer failpoint | As strict: the same stages, and the victim must still die. |
| `ed1f828` | the wrapper's checkpoint and interrupt tests | Resumes are stricter, and weights alone no longer bring a step, by design. The sweep of `backward()` now sends a real signal at each point, where it raised an exception. So it no longer covers one that no signal caused. |

### Flipped history that was replayed

`test_history_whose_bits_have_flipped_is_never_replayed` once failed because the replay succeeded. With its sums compared, it did so in
3 of 9 runs on a busy machine, and **the sums were right each time**. The absent worker fetches in the background, and its copy, made while the scan of the
heap was under way, escaped the flip. A first attempt reported wrong sums, because the scan had flipped the expected ones too.

The test was wrong. Now each of several steps has its turn to be flipped, each sum that is replayed must be right, and some step must fail. With the check
before a replay removed, its second case failed 5 runs of 5.

## The mends, the straggler and the differential test

Judged by another reviewer, who had written none of them. A verdict with no figure is from reading.

| commit | change | verdict |
|---|---|---|
| `45c1fa9` | flipped history | The test was wrong, and its successor is **stricter**: each replayed sum must be right, and some step must fail. Its first case does not force the flip to come before the fetch. |
| `038c7d1` | no leaver gives up in a gentle schedule | Stricter there. Leavers still give up in all other schedules, but in no script. |
| `fd24870` | the list of late members | Stricter. A name that was once told to leave may hand in nothing in its later lives too. |
| `bda34d2`, `1cb7a53`, `58391ff` | the leaver's flush, the skipped leaver, a rank 0 | Stricter: they only add. |
| `28d45bc` | a straggler in a tenth of the schedules that skip | As strict: no check or bound changed, and it adds a case. Its draw changes what every seed means. A script passes if a quarter of its 200 seeds reach its marks, though none may break a promise. |
| `683f5c2` | `bits=2` in four tests | As strict for 2 bits, and the default has limits of its own at 256 workers. **But the test of overflow at 1,000 workers no longer runs at the default.** By hand, nothing overflows there, and the lopsided error is 1.02 to 1.06, where 2 bits are held to 1. |
| `b635dcf` | half of the faults after the loop move into it | **Weaker, and made after the limit had failed; reverted.** In 1,000 scripts, faults after the loop fell from 553 to 296, and kills of rank 0 there from 69 to 37. That is where a job can exit 0 unsaved. The figure to hold against the limit of 100 refusals is 109, which misses it. |
| `325c826` | the differential oracle | New, and strict on values, order, files and exits. It is looser than the rule in three places, below. |

- It takes any subset of the callers for an `AVG`, even with no fault. Mended: it now needs the step's members, and seeds 0 to 47 passed.
- A thawed worker counts as gone until it is next in a step, where the rule calls it behind. So a barrier that opened on it would pass.
- A worker that comes back to a job that is over may fail with any error of ringsum's, and its script counts as passed. There were 56 in 1,000.

## Three changes to the tests of the Loader and the integrations

Judged by a reviewer who had written none of them, and who then changed the dealer. So the new oracle wants a second reader in its turn.

| commit | change | verdict |
|---|---|---|
| `7e3e2e2` | the dealer's random test excuses dropped samples | **Laxer than it had to be, and the system was wrong too; both mended.** See below. |
| `9175b6c` | with rank 0 dead, Accelerate and Fabric exit 70, not 0 | **Right, and stricter.** The script never uses the leader, so the design demands a failure. It did not go far enough: under the other three, any checkpoint on the way excused rank 0. Now only one after the last step does, with a test of its own. |
| `2e63ff3` | `all_gather_object` became `gather_objects` | **As strict** about the Loader: every worker must still get the same answer in each step. The old call needed a made-up value for a dead rank, and now raises by design. The test no longer goes through that part of the backend. |

**The old oracle cannot stand.** It demanded that no sample is ever dropped. A bad file must cost a bounded number of tries, and a killed reader cannot say why it died,
so three readers in a row that go by chance look the same. But the new oracle counted a sample's lost readers over the whole run, and not since it last counted; let one
departure drop a whole batch; never looked at a dropped sample's counts; and stopped checking `samples_left` after the first drop. It now does none of these, with the same workload and
seeds, and the dealer of that commit's design fails it at seed 40.

**The dealer dropped more than it had to:** all that shared the last try, and it blamed samples that had counted since the worker missed them.

| | before | after |
|---|--:|--:|
| one bad file, 300 jobs of 3 to 32 workers: jobs that lost a good sample with it | 31 | 4 |
| the same: jobs that needed more than 3 deaths, and the most | 54, 5 | 60, 12 |
| no bad file, the random test's faults, 2,000 seeds: runs that dropped a sample | 68 | 62 |
| the same: samples dropped | 130 | 93 |

The bad-file jobs' model lets the whole of a small ring die at once, which no ring survives. That explains the one lost sample that we traced. Not counting a last try in a step where some other worker also went
gave 53 runs for 63, too little for one more rule. More tries where deaths are common was rejected on paper: ten bad files are themselves such deaths, and would cost about 120 workers in place of 30.
So at one departure in twenty workers a step, 3% of runs still lose a good sample for good, by name, in the log.

`test_a_bad_sample_takes_no_good_one_with_it` changed twice while it was written. Its first model had that flaw. And it allowed 13 deaths, where a sample that is
owed twice kills two workers in the step that drops it, so it now allows 12 before that step.

### The second reading

By a reviewer who had written none of these three.

| commit | change | verdict |
|---|---|---|
| `4ee1997` | after the script's timeout, an `AVG` may lack a worker that had not called | **Wider, and no more than the rule is.** It needs the short timeout, an answer after it, and a call that began after it. The clock starts at the first call, which is at most a little early. It does not check that the log names the worker, and the docs gave only `step_timeout` for this; mended. |
| `a4ab424` | the dealer's random test holds exact counts after a drop | **Stricter, with two holes.** It catches a drop that loses a neighbour, and a shared last try that counts. It missed a dealer that never clears a sample's tries, which now has a test, and one that blames a sample that was read since, which has none. |
| `ad80eea` | a bad sample takes no good one with it | **Only adds, but is weak.** None of five planted bugs failed it, though other tests caught three. No worker in it dies by chance, which is how seed 662 of the differential test got past it. That case now has a test. |

The reviewer then gave a sample four tries (`6995764`), so the tests that allow `TRIES` deaths allow one more, and that wants a reader in its turn. Chance then seldom reached a drop, and the random
test lost the shared last try. It now runs at three tries too (`94fef30`). The bugs were planted after this change.

## The same campaign, before and after interrupts stopped changing the ring

At `dd53e56`, 13 of 24 labs broke a promise. In 10, a worker that loaded a checkpoint while it replayed dated the write-off by the job's step, and not
by its own. In 7, a recovery was late, at up to 10.7 s, since each interrupted call stopped the ring and a flush started over
([the mend](interrupts.md#taking-the-gradient-back)). Two were mistakes of the checker and the lab. With the same seed at `e056889`, 3 did:
[the figures](archive/figures-on-faults.md) list them.

The two late recoveries look like the checker's mistake. In those labs a flush that no fault disturbed took a median of 2.6 and 4.2 s, and 2.6 s in
the labs of that size without signals. The bound is to include one step, but the checker measures that on the steps before the fault. `68f4268`, below, mends that.

## Two bounds of the simulator, a fourth try, and a flush's time

Judged by a reviewer who had written none of them. A verdict with no figure is from reading. To compare the simulator's old and new bounds, both were
cut by 0.5 s, as if every recovery were that much slower, and run on the same 2,000 seeds.

| commit | change | verdict |
|---|---|---|
| `054d938` | a hang is timed from when the trainers can first hang | The test was wrong, and its successor is **stricter** on the whole: it fails 6 hangs where the old one fails 2, those among them. |
| `0fe6855` | the last step begins when stale gradients are done | **Weaker, as is the documented bound, and justified.** See below. Of 17 deaths that the old bound fails, it lets 1 pass. |
| `68f4268` | a recovery whose step is a flush may take as long as one | **Laxer, and what the docs promise.** Other steps get nothing. It takes the longest healthy flush of a whole record, so one that a busy machine slowed loosens it for all the others. |
| `6995764` | a suspect sample gets four tries, not three | A change of design, and not of a test to suit a defect. Two limits follow the constant, and allow one more death. **It blunted the dealer's random test**, which `94fef30` mended by running it at three too. |
| `f6230ef` | a script's interrupt always takes the gradient back | Stricter for its two scripts, one of which had stopped catching its bug. Only random schedules now repeat an interrupted call. |
| `23fb286` | the NaN recipe is given a dataset | As strict. The loader that it passed is now refused, and its checks are the same. |
| `d71e5c9` | `--bits=2` in the benchmark's tests | As strict: the same load and limits. None of them runs the benchmark at its new default. |
| `8c3104f` | Lightning keeps a link to its last checkpoint | Stricter. The narrower pattern leaves out only that link, which has a check of its own. |
| `d77b8f3` | the codec's test rings settle for 300 steps, not 100 | Justified, **but it covers less.** With 100, two tests fail on the next commit, since their yardstick is from before owners hold back. None that settles now sees a job's first 100 steps, or the switch. |
| `2faf092` | a job is not healed while a last bad gradient is on its way | As strict. The eviction that it now waits for falls under the bound on healing. |
| `56aa216`, `7b7e2ad` | the blocked donor's script, and a split's budget | Stricter: 3 s for 10, and a seventh of the bytes. |
| `b077862` | a missed epoch's hook runs late, and does not raise | A change of design. The test went from demanding the error to demanding that the hook ran for the right epoch. |
| `b612499` | a teacher, odd state and a gather in the frameworks' scripts | Stricter: it only adds. |
| `5600fa3` | a kept `is_leader` expects the warning, and not the save | **Weaker, and an open miss.** The behaviour is safer than deleting checkpoints. But the test now accepts a job that exits 0 without its result, where the rule asks for an error. |

**The old bound could not be met in seed 386820.** A death at 3.900 s leaves exactly `min_workers`, and the new ring is there 43 ms later. One member is in a stale
gradient until 4.196 s, and needs 384 ms for a fresh one. That is 680 ms with no time for the sum, against a bound of 616. The run took 1,069 ms, since that trainer
does not call `catch_up()`, and computed one more stale gradient. A ring that waited would have met the bound, so this is a price of skipping.

The term excuses a little more than its message says: all the time up to the end of the *last* stale gradient. So a slow view change, or a slow call between two
stale gradients, can hide behind it. It applies only when fewer than `min_workers` were free sooner.

## A second checker, and the campaign again

That reviewer also wrote a load and a checker from the documents alone, which share only the lab's namespaces, processes and stores with ours, and are not kept here.
Rings of 3 to 35 workers waited or skipped, at the default compression and at 32 bits, with up to 3% of packets lost, under 25 kinds of fault and a rollback every 83 steps.

| at | faults | steps | excused by a write-off or a launch's end | broken or late |
|---|--:|--:|--:|--:|
| `6ab5a2c`, `7b6c4dd` | 1,038 | 42,370 | 71 | 0 |
| `b077862`, with the holdback | 646 | 21,044 | 11 | 0 |
| `d147a76` | 711 | 28,666 | 36 | 0 |

It caught both of the planted bugs that it was tried on, and eight kinds of doctored record. Its own two false alarms were write-offs that it had dated wrongly.
It sends no signals, and does not use PyTorch. One `leave()` met a rollback, and rightly returned `False`, but its log told it to suspect its memory or processor.

`python -m benchmarks.faults --faults 200 --labs 6 --seed 101` was run once at `d147a76`, at load averages of 14 to 41. It passed: 216 faults in 5,069 steps, and no lab of 24 broke a promise.
**That depends on `68f4268`:** by the old bound, two recoveries in one lab were late, at 3.5 and 3.9 s. Without the allowance of 2 s, 4 of 140 are late by the new one, by 0.4 to 2.0 s:
three leaves and a pause in a flush, all at 13 workers on 10 Mbit/s. `python -m benchmarks.planted` caught 14 of 14 at `6ab5a2c`, once a bug that no longer compiled was mended.

## The second checker, on siblings, short chunks and the holdback

Another reviewer, who had written none of the code, extended that load. Racks and shared machines were cut off, frozen or killed, and returned together. Then one of them
froze, hung or died in mid-replay, or a holder did. Every second or third rank failed at once, and rings split three ways. Rings had 5 to 19 workers and up to 2.5 million values,
with up to 2% of packets lost. Most had the holdback from step 0, and gradients with a lasting mean. Conservation was checked on a signed sum of every 4,096 values.

| at | load average | faults | steps | excused by a write-off or a launch's end | wrong | flagged as late |
|---|--:|--:|--:|--:|--:|--:|
| `3fc8775` | 53 to 168 | 399 | 7,889 | 17 | 0 | 0 |
| `44ffa58` | 59 to 212 | 429 | 7,987 | 16 | 0 | 2 |

- The two took 1.08 and 1.32 s against 1 s. Each came after step 0 alone, so the checker had no period and allowed nothing for the step, which takes over 1 s there. They are within the documented bound. Nothing was run again.
- With a sibling frozen, the others had replayed in a median of 0.3 s, and 5.2 s at worst, in 128 cases. Admission took up to 16 s, which fits the wait of a worker that flaps.
- Short chunks were seen in a timeline: 90 chunks at 6 workers, and 96 at 19. In the first row the ring of 19 was too small for them.
- Three leavers met a rollback. Their own logs now say so, but the others' still say that the leaver "computed other bits than the rest".
- It caught all eight kinds of doctored record, and was not tried on a planted bug. It does not cover PyTorch, replicas, `state=` or slow links.

### The tests that changed since `e942c79`

A verdict with no figure is from reading. A star marks a change that was made inside a commit about something else, or together with the code that it tests.

| commit | change | verdict |
|---|---|---|
| `2b5c225`* | one row of the recovery bound gains 1 s | **Laxer, and justified.** Undone, its script fails 5 of 10,000 seeds, the first being 83. The simulator's `bound.rs` has no term for that row, so nothing holds the ring to the 2 s. |
| `800a2c6`* | the planted bug "every sibling is asked in vain" gives way to another | **A bug was dropped, and its message does not say so.** Planted again, it escapes its script, perhaps since later siblings are no longer asked. Its successor and the rewritten "corrupt shard" are caught. |
| `44c23e8`* | the new tests of samplers and streams | **Weaker.** WebDataset's resumed epoch is not checked, fewer replayed steps are checked for reads, and one test accepts a failed exit if the model was saved. Its `drop_last` hid only the test's own parsing, and `1cca29e` took it out. |
| `a487a53`* | replicas of unequal sizes run three cases of parity, not all | **Covers less**, and its message does not say so. |
| `44ffa58` | an `AVG` may lack a process that stood still during it | **Justified, and laxer than it need be.** In seeds 69 and 806 the worker had been bypassed. The oracle does not check that, and excuses any stall of 0.3 s. |
| `5c94523` | the ideal loader holds a falling rate | True to the docs, and as exact. **It writes a departure from DDP into the oracle**, and does not demand the warning. The kept records of seeds 69, 806 and 999 now pass, and none of the 86 others with a loader and a scheduler fails. |
| `8e628df`* | a test of the rates replaces one of a warning | A change of design. Stricter on rates, but it does not check that a hold is warned of. |
| `fc8902d`* | the recipe's best loss is compared with each loss, not their least | **A little laxer**: it passes if no loss is found, in the first run too. It adds that every validation is whole, and changes the recipe to suit. |
| `63d2714` | the recipe's optimizer takes a missing gradient for zero | No test changed. **The example was changed to get round a real difference**: a step can leave every `.grad` `None`, and other scripts still meet it. |
| `b08d68d` | a restarted replica's first pass is recorded as abstaining | Justified, since it does abstain. Laxer on that step's quorum and bad input, and stricter in that the pass may never count. |
| `702f8ce`, `6af8312` | scripts that lose rank 0 save, or save by the rank itself | As strict. They follow changes of design, and the case that must exit 70 is kept. |
| `f33aa23`, `0f2fce5`* | fewer loaders and releases are expected to be refused | Justified: they are now supported. |
| `f535a9f`, `6e094f6` | scripts that older releases accept | As strict on the newest. One refusal is skipped, silently, where its option is missing. |
| `4897647` | Lightning's restart test | Stricter. Its average of the weights is skipped, silently, before release 2.6. |
| `596fe9d` | a kept `is_leader` must not exit 0 without its save | Stricter. It closes the miss of `5600fa3`. |
| `8639f74`* | benchmarks time steps with the holdback | Stricter. Earlier figures are not comparable, as the docs say. |
| `273357b` | four more budgets, and requests' bytes count | Stricter: no limit rose. |
| `09fec38`, `2895306`, `3855027`, `ab32646`, `7d82c75`, `ed73fd2`* | more cases or assertions | Stricter. |
| `cff7286`, `0f82c77`*, `2c0c089`*, `dee3001`*, `ed421f5`*, `549a607`*, `9ad50ac`* | tests follow a name or a signature | As strict. |
| `f43d605`* | `diff` blocks in the docs are not run | Harmless. |
