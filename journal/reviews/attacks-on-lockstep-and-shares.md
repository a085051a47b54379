# Attacks on lockstep, shares and the fences

A model that wrote none of this tried what is new since the redesign, on nine cores of a busy machine. Its verdicts are model-labelled. Nobody has attacked its own fixes.

## What was broken

| what | how it showed | outcome |
|---|---|---|
| A script that raises after a collective | Its exit cancelled the calls that carried the answer down, so the others got `WorkerLost`. With one member paused between its offer and the answer, that happened in 2 runs of 2. | Its author's fix is right, and now has that test. It waits 4 s at most. |
| A `multiprocessing.Pool` under Trainer or `Job`, as a decoder with a language model has | The job hung for ever. The pool's processes inherited our handler, and SIGTERM no longer ended them. | Fixed, in `core/sigterm.py`. |
| SIGTERM in Trainer's last step | The signal stayed ignored for the rest of the script, through a second `train()`. | Fixed. The next `train()` pauses. |
| Trainer with persistent loaders under a fork server | The exit hung. | Fixed, and checked only by hand. |
| A second wrapper with no `job=` | P69 failed twice: it waited out `join_timeout`. | Refused at once, unless `exit_on_loss` is off. |
| A coordinator's table with an overwritten page | 1 of 45 damaged tables panicked. | Fixed. |
| A fall in a gradient that has zeros | It takes [several flushes](../archive/after-a-fall.md#where-the-gradient-has-zeros). | **Open**, and in the README. |

## What held

| promise | runs |
|---|---|
| Replicas agree, conserve, and are exact at 32 bits | 77 random jobs of 24 steps on six processes: whole, sharded and hooked, of unequal sizes, in four widths and two types, with spikes, falls, zeros, weights, absent tensors and NaN. Five had a late large error; the three that were traced were in bfloat16, which has exact zeros. One wrote off aloud a requested flush of an unused parameter. |
| A struck replica gives an unbroken one's bits | `benchmarks.replicas.faults`, seed 7731: 12 faults in four layouts, and no violation. |
| Frameworks on replicas end as DDP does | Trainer on GPT-2, with tied weights, checkpointing and two stages, also through a SIGTERM; a GAN in Lightning, fitted twice. Within 1e-7. |
| A restart is not refused | 18 relaunches after a signal to all, with and without lockstep. They took 5 s if any machine was the same. Otherwise all six waited out `RINGSUM_REPLACE_AFTER`, **even after Ctrl-C**, and `join_timeout` did not cut that short. |
| A requeue fences the last run's saves | Frozen writers that woke, with and without a new job name. |

Of the 18 reproducers on the core and the first week that are in Python, 16 say OK. Those on several slow links and on stacked experts do not, as expected. The one that needs Slurm was not run.

[What had only been read](attacks-on-the-testers-fixes.md#what-was-only-read) was now run: seals, port 0, renames that report a false failure, a wrong advertised address, swapped weights, a loss that touches gradients,
two experiments under `mp.spawn`, and a restart in a second job under `ringsum run` and two torchruns. All held. A fixed port that leaves loopback was not tried, nor were two releases side by side.

## Campaigns

All kinds but `Job`'s, with fresh seeds.

| commit | first seed | runs | faults | new failures |
|---|---|--:|--:|---|
| 71b096f3, and later ones in its last minute | 545072169 | 23 | 737 | P69, twice. See above. |
| 4ab75c2e | 119033371 | 32 | 430 | One, in `saves` 119033391. |

Neither had a wrong sum or a lost save. Four runs met the known issue X17.

In that one failure a worker died of SIGSEGV as its ring formed. The kernel's log puts it in `getenv`, with a stack that is not the main thread's. The checker's preloaded gate called `getenv` for each file that
any thread opened, and the sweep of old residuals opens files just then. A traced Accelerate job showed no such call of ringsum's own, though it had no old residuals. So **the gate is the likely cause, and that is not proved.**
It now reads the environment only on the main thread, which changes no rule. Nobody else has checked that change, and only that seed was run with it.

## Tests that changed

Each changed test in `crates`, `tests/core`, `tests/replicas` and `tests/integrations` was read against its old form, up to 4ab75c2e. None has a looser limit. These changed in meaning:

| test | verdict |
|---|---|
| Six digests in `same_bits.rs` | They follow a change of the codec and its messages. The inputs and the float32 digest are the same. The new values were not derived independently. |
| The roster's namesake | It needs the first bearer to enrol again before it gives up, and checks both sides. As strict. |
| Two in `decide/tests.rs` | They now need proof of a death, and check its absence too. Stricter. |
| The simulator's `LastRoundLost` | **It allows an end that used to fail**, if no living member has the round. It does not ask whether an evicted worker has it. |
| A requeue's reused id | The old rings are closed first, since a live run now refuses that launch, which the test also checks. Stricter. |
| `Loader` on a replica | Refused only when sharded. The whole layout is now compared with plain workers. |
| Fabric's script | It says `spare_batches=True`, as users now must. Its comparisons are the same. |
| The guide's secret, and two messages | They follow new wording. The first also checks the file's mode. |

## Left open

- From reading: a program that a Trainer's loader process starts inherits a blocked SIGTERM, and one that a `Job`'s starts inherits an ignored one.
