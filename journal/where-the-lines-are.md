# Where the Python's lines are

The aim was 15,000 lines outside `lab/`, by removing rules. **It is missed: there are 27,700.** The first release had 28,800, and the redesign 22,100, before the agent, the report,
the orders and `Job` on replicas were added. These counts are by `wc -l` and Python's `ast`, at cfe998d3. The judgements are model-labelled.

| part | lines | of which code, less imports and `raise` |
|---|--:|--:|
| `torch/`: the wrapper, the hook, the backend, the bridges | 4,380 | 2,590 |
| `torch/data/`: `Loader` | 1,700 | 1,070 |
| `job/` | 5,590 | 3,530 |
| `tools/` | 4,210 | 2,770 |
| `core/` | 4,020 | 2,260 |
| `checkpoints/` | 2,330 | 1,440 |
| `launch/` | 1,870 | 1,230 |
| `replicas/` | 1,810 | 1,060 |
| `integrations/` | 1,700 | 1,020 |

Of all lines, 4,640 are blank, 2,710 are comments and docstrings, 2,330 are imports, and 980 raise an error with its advice. That leaves 17,000.

## The search for what could go

| sought | how | found |
|---|---|---|
| Code that nothing calls | `vulture`, less the names in either release's guides and the frameworks' overrides | Nothing. The rest are hooks that Python, PyTorch or a library calls by name, or fields of a state. |
| Code that exists twice | A search for runs of six like lines | About a dozen pairs, none longer than ten lines. They are signatures, imports and lists of fields. |
| What only the lab and tests use | Imports | 400 lines: the commands `bench`, `lab` and `check`, and the simulated device. The released guides name all four. To move them into `lab/` would change the count and nothing else, so they stay. |
| What serves the old design | Reading `torch/`, the data side of `job/`, and most of `core/` | About 200 lines read the first release's checkpoints, which must keep loading. 150 guard a copy under `join`, which still goes on without a worker. |
| What no guide promises | The same reading | Nothing of any size. Each rule that looked odd has a sentence in the released guides, and a test. |

Coverage was not measured, so a branch that never runs may remain. `launch/`, `replicas/`, `integrations/` and most of `tools/` had only the first three searches.

At 30,000 lines, the search for runs of six like lines found 14 pairs, and none outside `lab/` was longer than nine lines. Nothing was removed.

## What 15,000 would cost

No set of small rules comes near. It takes whole features, each of which a guide of the first release or the fleet's brief promises.

| without | lines, about | left | who loses |
|---|--:|--:|---|
| `Loader` | 1,700 | 26,000 | A script's own loop resumes in an epoch by its own means, and not on other workers. |
| the five integrations | 1,700 | 24,300 | Lightning, Trainer, Accelerate, Fabric and SpeechBrain users wire the hook in by hand, and a kill can tear their checkpoint. |
| `model.save`, collectives and the backend | 1,700 | 22,600 | They need Gloo beside ringsum, and a replaced run can overwrite a checkpoint. |
| `DataParallel`, the hook and their replicas | 2,700 | 19,900 | Every script must become a `Job`. |
| `report`, `status`, `doctor`, `plan`, `drill` and `compare` | 3,300 | 16,600 | Operators have only the log. |
| `Job` on replicas | 1,700 | 14,900 | A worker is one GPU, and a model must fit in it. |

So 15,000 lines are `Job` on single GPUs, its checkpoints, `join` and the launcher. We judge that a worse product, and did not build it.

The cheapest real saving, at a release that may break scripts, is about 250 lines of `Loader`: those for a script that counts its own epochs, cycles its loader, or takes its batches ahead.
Demanding `loader.epochs()` and one pass for each batch would also remove one of [the remaining inferences](what-is-still-inferred.md).

## A second search, at 45,000 lines

The aim was to remove 1,600 lines or more, and keep the documented behaviours. **It is missed: 452 were deleted, and none was moved.** This time nearly all of the package was read, and not only searched.
The counts are by `git show --shortstat -- python`.

| change | lines |
|---|--:|
| `ringsum run -n` and `--hosts` restart workers by the same `Crew`. A local job's store runs inside the launcher, which no longer uses the lab. | -2 |
| A fleet's benchmark merges its reports by ringsum's own collectives. Its listener, handshake, tree and encoding are gone. | -194 |
| The supervisor relays a replica's lines as it does any other process's. | -36 |
| The fault workload declares its options once, and its intruder asks the store for an address. | -80 |
| One rule counts both of a step's warnings. | -42 |
| Names that only the guides of 0.1.0 had, and that returned constants, are gone. | -28 |
| Each setting is declared once, with its parser and default. | -15 |
| The command line turns the system's errors into messages in one place. | -27 |
| An address is read, and its card found, in one place. The observer no longer forwards calls. | -28 |

**`-n` as one agent with a local roster was tried, and dropped.** It failed 22 of the 64 tests of the local launcher's endings and restarts: exit codes, messages, the second signal, a stranded rendezvous and the time to restart.
An agent must doubt that it sees the whole job, and a local launcher knows. Each difference would have been a special case in the agent. So the two share `Crew`, and `launch/local.py` is the 58 lines that differ.
That removes a second driver and a dependency, but no lines. `ringsum run --store etcd` went with the lab, and is refused with its upgrade step.

These looked like two mechanisms for one purpose, and are not.

| pair | why both stay |
|---|---|
| `core/saving.py` and `checkpoints/` | One worker replaces a name that the script chose, on a file system. All workers write parts of a `Job`'s checkpoint, also to an object store, which cannot rename. |
| `torch/data/` and `job/data.py` | A `Loader` follows the script's own sampler in lockstep. A `Job` deals batches itself, to workers that come and go. |
| Each framework's place in an epoch | They already share `integrations/passes.py`. The rest is where each framework keeps its counts. |
| Several digests of a batch | Two are in users' checkpoints, so their bits cannot change. |
| A local benchmark's socket, and a fleet's collectives | A second ring in each local worker would disturb what is measured. |

The simulated device stays in the package, though only tests and `ringsum bench --device simulated` use it. The package would have had to load it from `tests/`, in every worker that a test starts.
A search for functions with like words, for wrappers that only forward, and for fields that nothing reads found no pair of over 20 lines. Coverage was again not measured.

More lines cost a documented behaviour. These sizes are estimates from reading.

| without | lines, about | who loses |
|---|--:|---|
| The search for missing shards in a replica's save | 144 | Demanding `check=` in its place was built, and taken back: `check=torch.load` would confirm one process's shards in silence. |
| The labels that tell which kept saves a later run has outgrown | 110 | Each restart keeps a file until `RINGSUM_KEEP_REPLACED` is set. |
| A `Loader` whose script counts its own epochs | 250 | Such a script must use `loader.epochs()`. |
| The roll call for agents of earlier releases | 55 | A launch may start beside an old one that still runs. |

A third reader then went through about 12,000 lines of `launch/`, `lab/`, `integrations/`, `core/`, `torch/`, `job/` and `checkpoints/`, for 400 more. **It found 20:** the lab's network kept two records of changed rates, and two of the benchmark's backends repeated the calls on their ring.
A common base for `save` and `flush` in the wrapper and the hook would save about 10, and passing `locals()` from `ringsum bench` to its job about 15. Neither would be easier to read.

## A third search, with coverage

The aim was 850 lines fewer than 44,899, so as to end below the 44,150 of 366eaa30. **It is missed: 700 went.** Of those, 221 cost a documented behaviour, and 99 were mostly the headers of files that were joined.
The counts are by `git show --shortstat -- python`.

| change | lines |
|---|--:|
| Each option of `bench`, `plan` and the lab's network is declared once, on its dataclass. | -70 |
| Names and refusals that only served scripts of 0.1.0 are gone, such as `WorkerMissing`, `model.leader` and `replicas.locally()`. | -70 |
| A `Loader`'s source, and a storage, are each one of two classes, with no protocol that repeats them. | -56 |
| Four folders no longer list their files. Two lists had fallen behind. | -42 |
| One `Target` says which job a command means. | -36 |
| A `Job` keeps its owed sum in a dict, like the rest of the ring's state. | -35 |
| Forwarding methods, a setter, checks for Linux and `bench --min-workers` are gone. | -28 |
| One stand-in serves for a script's sampler, in `Loader` and in the frameworks. | -22 |
| One call reports a job's plain facts to the launcher. | -12 |
| The drill leaves unknown options to the parser. | -6 |
| The doctor takes a residual's size from the plan. It had asked for 12 bytes a value, and the files take 10. | -3 |
| **Given up:** the status no longer [suggests racks](the-record.md#racks). It was a guess with eight thresholds, and `RINGSUM_RACK` says the same. | -141 |
| **Given up:** `bench --backend mpi`. No target was set against Open MPI. | -80 |
| **Joined:** thirteen fragments went into the files whose job they are part of. | -99 |

Members still send the `flows` and the `unevenness` that fed the suggestion, since those are part of the wire's format. They can go when that next changes.

**Two cuts were made, and taken back.**

- The roll call for agents of earlier releases, 73 lines. Without it, new workers are refused once, and their agents restart them in a larger generation. That replaces the live run of the old release, which fails.
- The wrapper's methods on Fabric's model, 34 lines. The guide of 366eaa30 shows `model.flush_every(n)` there, in a table that a search for the other names had missed.

**Coverage found no dead feature.** Every statement was made to mark a shared file, so that killed and forked processes counted too. The run had all suites but `accuracy` and `differential`, and no `long` tests: 4,220 passed and 20 failed.
The failures that were read came from the marking. What never ran is guards, retries after rare races, CUDA's paths, readers of old states, and `ringsum compare`.

| not done | lines, about | why |
|---|--:|---|
| Moving `lab/faults` and `lab/check`, which are not in the wheel, to `tests/` | 75, and 2,000 moved | It would change the count and little else. |
| Dropping `bench --backend job` | 95 | It measures a `Job`'s CPU. |
| A status page that only shows the terminal's view | 170 | The page would lose its plots. |
| Dropping readers of old states | 200 | Each reads a format that a release wrote. |

## What CI leaves out, after the cuts

A second engineer looked for what the cuts had broken in the benchmarks, the examples and the long tests. Nothing that was found came from the cuts. Four faults were older:

| what failed | since | how it was found |
|---|---|---|
| `make bench-job` raised `TypeError`. | eeb119fa | mypy with `--check-untyped-defs` over `benchmarks` |
| `make faults` stopped at its first command, since two plants named lines of Rust that had changed. | not traced | counting each plant's text in its file |
| Two plants of `job_sick` no longer fitted their methods. | 909336b5, for one | resolving each target, and binding its signature |
| `test_results_under_agents.py` expected a repeated `--launch` to exit 0, where it is now refused. | 81b02a82 | running it |

Importing every script found none of them. `tests/test_plants.py` now checks that the plants of the lab and of `Job` have their places.

**No pickle names a class that has gone.** 366eaa30 was made to pickle what a script holds: modules, optimizers, schedulers, samplers, states and `Batches`. All 42 files load.
They name only `WeakHook`, `Batches`, `Contents` and the job's `Source`, so those must keep their modules. `Proxy` pickles as the object that it wraps, and a `Loader` refuses to be pickled.
