# The tests that changed with the fleet

Someone who wrote none of these changes read every edit to an existing test from 5b101d68 to c05b9a01. The judgements are model-labelled, and all come from reading: nothing was run.

**Three changes are laxer than they need to be, and one race in the product is open.** None is known to hide a wrong result.

## Changes that followed a failure

### The replay under agents waits 30 s, and not 600: laxer

The test's limit of 120 s was never promised for a ring that cannot go on, since a `Job` waits out `quorum_timeout`. But the change goes further than that case. Any ring that is stuck for 30 s now ends, is restarted
and resumes inside the limit. The test allows 100 restarts and does not ask why one came. So it no longer sees a ring that should have healed, and it no longer runs the defaults. Its checks of results are the same.

**The record does not show that the stall was right.** It says that the coordinator came back empty and a host then died. Two survivors of a ring of three are a majority, and leave fewer than `min_workers`
unaccounted for, so [the guarantees](../docs/guarantees.md#a-store-that-forgets) let them go on. The stall was right if the ring was already short, or if a second member was lost. The entry names neither the ring nor the seed.

To be as strict, the test should allow such an ending only after faults that the guarantees say a ring cannot survive. [It has since been traced and undone](a-ring-that-only-a-resume-mends.md).

### A call that takes a copy counts among the abstainers: right, but a little too wide

The old rule was wrong. Such a call hands in nothing, and [the interface](../docs/interface.md) says that this is to abstain, and that abstainers count towards `min_workers`.

The new rule looks for a submission, a copy and a step, with other entries left out. So it also fits a first call that raised `StaleGradient` or `StepAborted`, if a copy and a replayed step follow. That worker was late.
This excuses at most one step for each life or load of a worker. The rule should ask that the step was that call's answer. The commit adds no forged record to hold it.

The interface does not say that this call abstains. A user may not expect a step of one gradient with `min_workers` of 3.

### The plant of a burial was exchanged: laxer

A plant in `consensus/detecting.rs` took a refusal on a member's own machine for a proof. The three seeds meant to catch it did not, and c05b9a01 put another plant in its place, in `decide.rs`.
[The entry](two-rings.md#still-open) says so, and that a unit test holds the rule. But that test sets `reports.ended` by hand, and never reaches `look_for_deaths`. So no test is known to catch the first plant, which restores
a bug that gave two rings. The code there is right. It needs a test of its own, and the plant back.

### The rest

| change | verdict |
|---|---|
| A write-off that only replaced workers heard of | Right. Conservation allows what is written off aloud. The write-off must be of the same run and inside the span, and one worker's word was enough before too. The plant that loses residuals is unchanged. |
| The simulator's `LastRoundLost` | Right. The guarantees need a member with the latest step to survive. The judge goes by the simulator's own knowledge, so a worker that gives up beside a living member with that step still fails. It does not ask about evicted workers. Its regression asks for some failure, and not for this cause. |
| A dead member's proof in `decide/tests.rs` | Right, and with its neighbour stricter. A burial needs more than it did, and the next test shows the refusal with no proof. |
| `gate.c` reads the environment only on the main thread | As strict. No rule changed. It watches nothing until the main thread has made a gated call, which a worker's first record is. That the gate caused the crash is not proved. |
| Six digests in `same_bits.rs` | Right. Only the constants changed, after an intended change of the codec. The float32 digest is the same, and four new tests hold the new behaviour. The new values are the code's own output. The file asks for a new version, which 0.2.0 is against 0.1.0. Builds of 0.2.0 from before and after the change have one version and other bits, and must not share a job. |

## A race on the environment, in the product

Since 5139e471, `alone()` in `job/data.py` removes `RANK` and `WORLD_SIZE` and adds them again. Before, it only overwrote those that were set, which moves nothing. With the default `num_workers=0` it does so
for every batch, in the process that has the ring. Under glibc 2.36, to add a variable may free the array that another thread's `getenv` is reading, and to remove one shifts it.

ringsum reads its own variables while it joins or starts a coordinator. But if the store has a host name, as in the fleet's guide, each new connection calls `getaddrinfo` on another thread, and glibc's resolver can call `getenv`.
A bucket's client resolves names too. Rust's lock on the environment does not hold Python back.

The window is narrow, since the array seldom has to move, and the resolver seldom reads it. No crash has been traced to it. It would cost a worker, and no wrong result.
The variables that were set are now only overwritten, which closes it under torchrun and `ringsum run`. Other launches need them to be added once, before the ring forms.

The integrations also add variables just after their ring has formed, as [they did before](integrations-in-lockstep.md#a-crash-at-the-start).

## Every existing test that changed or went

Pure additions and changes of imports are left out. The last column names the entry in which someone other than the author checked the change:
[job](changed-tests-of-job-and-the-loader.md), [lockstep](attacks-on-lockstep-and-shares.md#tests-that-changed), [agents](attacks-on-the-agents.md#others-tests) or [fences](changed-tests.md#the-fences-and-the-rendezvous).
All were read here too, and none is laxer unless it says so.

| test | what changed, and why | checked |
|---|---|---|
| `lab/check/steps.py` | More abstainers. A little laxer, as above. | here |
| `codec/src/same_bits.rs` | Six digests follow the codec. | lockstep |
| `protocol/src/decide/tests.rs` | Two tests give the proof that a burial now needs. | lockstep |
| `protocol/src/rendezvous/roster.rs` | A name's first bearer enrols again, since a silent one may be dead. | fences, lockstep |
| `sim/src/process` | It knows `LastRoundLost`, and gives workers the proof of a death on their machine. | lockstep |
| `sim/src/rendezvous.rs` | It draws `Walled` and `Moved`, so small killed runs come half as often. | fences |
| `sim/tests/regressions.rs`, `schedules.rs` | The same seeds run on all cores, and not on four. | lockstep |
| `catch_up/tests.rs`, `partitions.rs`, `stragglers.rs`, `ring/checkpoint/tests.rs`, the simulator's peers, two fuzz targets and their configuration | They follow new fields, a constructor and the store's new encoding. | lockstep, but for the fuzz targets |
| `scripts/plant-bugs` | Two patterns follow the source. A new plant was exchanged, as above. | fences, for one pattern |
| `core/test_one_run.py` | The same assertion shows the silent run's exit code when it fails. | here |
| `core/test_replaced_runs.py` | The requeue's rings close before its id is used again, since a live run now refuses that. | fences, lockstep |
| `core/test_run_boundaries.py` | Its relay moved to `relay.py`. | lockstep |
| `core/test_secrets.py` | It runs the guide's new block, and checks the file's mode. | agents, lockstep |
| `core/test_state_transfer.py` | The log's line no longer names a step. | lockstep |
| `differential/careless_training.py`, `test_careless_scripts.py` | The script gives `spare_batches=True`, and can run as replicas. | job |
| `integrations/scripts/by_fabric.py`, `by_lightning.py`, `test_same_as_ddp.py` | The number of workers may be given, and is still three. Fabric's script gives `spare_batches=True`. | lockstep |
| `integrations/framework_trials.py`, `promises/README.md` | Only words. | here |
| `promises/campaign.py`, and `promises/job` but for its judge | They add replicas, orders and J17 to J19. A reset now spares loopback, so it breaks no connection inside a replica. A plant follows a new argument. | job, for replicas |
| `promises/job/judge.py` | It counts write-offs that only replaced workers heard of. | here |
| `promises/saves/gate.c` | It reads the environment on the main thread. | here |
| `promises/training/judge.py`, `script.py` | A worker weighs by its batches' fullness, since short steps are no longer filled with copies. The script gives `spare_batches=True`. | job |
| `pytorch/released_checkpoints.py`, `test_own_batches.py` | They give `spare_batches=True`, as users now must. | job |
| `pytorch/test_loader.py` | So does it. The expected failure on unequal micro-batches now asserts DDP's weights. | job |
| `pytorch/test_counting_steps.py` | The expected failure on a warm start now asserts a resume and its warning. The behaviour that it objected to is still there. | job |
| `replicas/replica_habits.py` | `Loader` is refused only when sharded, since whole replicas now take it. A refusal has new words. | lockstep |
| `s3_server.py` | Its ports lie below the kernel's range, where another test could take them first. | here |
| `test_imports.py` | `replicas` comes before `job`, which now uses it. | here |
| `test_links.py` | It also reads the folders' READMEs. | here |
| `test_snippets.py` | The test of the old Slurm loop went with that script. | agents |
| `tools/test_status_page.py` | Its browser's fixture moved to `conftest.py`. | here |

`make test` now leaves out tests marked `long`. No earlier test has that mark, but the replay under agents does, and `make agents` runs it.
