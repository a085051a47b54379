# Attacks on the agents

Someone who wrote none of the launcher held it against its guides. **At 9c227842 no run gave a wrong result or lost a confirmed checkpoint.**
Seven faults that ended or held up a job, undid an order or lost a save are fixed, and one more that was found by reading. Nobody else has checked those fixes.

## Results under faults

`tests/launch/test_results_under_agents.py` runs three hosts and two spares in namespaces, with a `Job` or a lockstep script, on either store. Training is in whole numbers, so a replay is exact.
Agents, workers, hosts and the store are killed, frozen, cut off, drained and signalled, and the job is told to save and pause. Some runs have slow starts, saves or evaluations.

| promise | check |
|---|---|
| each item once an epoch, and the weights of one process | the replay of the steps that led to the result |
| no confirmed checkpoint is lost, and only one run writes | each lies on that history, and no later process begins before it |
| no rank is held twice | its earlier process takes no new step |
| no early success, no end and no hang | exit codes, and three hosts step within 120 s of each mending |
| no second run, and nothing left | late hosts of the launch start no script; no process or folder remains |

Four faults that were planted in a record were all caught. The checks of ranks and leftovers had no plant.

| campaign | runs | faults and orders | failed |
|---|--:|--:|---|
| first | 16 | not counted | 10 |
| after the first fixes | 12 | 113 | 0 |
| after the last fixes | 16 | 131 | 0 |

Of the ten, eight were a wrong call in the tester's lockstep script, and one was a race in its wait for a pause.
In the last, the coordinator came back empty and a host then died, so the ring was in doubt. A `Job` waits `quorum_timeout` for that, 600 s, and the agents do not cut it short.
The test's script then set that and `join_timeout` to 30 s. It has the defaults again, since [the agents now end that wait](../a-ring-that-only-a-resume-mends.md).

## What was fixed

| scene | what happened |
|---|---|
| Two sick hosts in lockstep | The job failed beside five spares. A host that was replaced stayed first in line, and two that were blamed together were never replaced. |
| One script hangs before `join` | The hosts that waited for it were blamed, and the job failed beside a spare. |
| All workers fail once before they make their `Job` | The restart was refused with 70, since the folder was missing. |
| A frozen worker at the job's end | No agent exited. It is now killed after `--grace`. |
| SIGTERM to one host during `ringsum pause` | The job started again. |
| `ringsum drain` of a dead spare | It waited for ever. |
| SIGTERM in a score or a task of 90 s | All workers gave up on their ring after 60 s, and saved nothing. |
| A worker that hangs for days | By reading: the roll was called every 8 s, which at 256 hosts would fill etcd in about a day. Calls now thin out to one in 8 minutes. |

A lockstep save of 120 s after two SIGTERMs to every process was kept.

## The report against these faults

| | timed from the workers' steps | reported |
|---|--:|--:|
| lockstep: a slow host | 15.9 s | 16.0 s, to that host |
| lockstep: a killed host | 8.6 s | 7.6 s, to that host |
| lockstep: a drain | 3.9 s | 3.5 s, to no host |
| lockstep: goodput | 66% | 67% |

For a `Job` it named the slow, the killed and the drained host, in that order. Its goodput of 70% agrees only if the usual step is taken as the report's 264 ms, and not the 205 ms that the tester assumed.

## Open

- A `Job`'s worker that hangs or is frozen keeps its place while its agent lives, though a spare is idle. `ringsum drain` frees it, after `--grace` if it does not end.
- By reading: each sick host that is found in turn still costs one of `--restarts`, and a script that hangs in a `Job`'s start is replaced only after about 35 minutes.
- By reading: after SIGTERM, a worker that waits over 60 s for another's score still goes. With two workers, nothing is then saved.
- `--grace 30m` and `--hosts n1,n2` are refused as no numbers, with no hint, though `ringsum report --last` takes `90m`. `--names 'n[1-2'` is accepted.
- Under Slurm a paused job shows as FAILED, with code 76.
- A start of minutes was tried only as 8 s, and no run had more than seven hosts.

## Others' tests

| change | verdict |
|---|---|
| Lightning on replicas expects step 6 | Right. An epoch has nine batches, and a run with no fault records 1 to 4, 6 to 9 and 11 to 14. |
| The time limit is set before the first node dies | As strict. The save came within 274 s of a limit of 540, so it was the warning's. |
| The test of the old Slurm loop is gone | Its script is gone. `test_a_crash_loop_ends_every_agent_with_its_code` covers code 70, though not under Slurm. |
| `test_secrets.py` | Stricter: it also checks the file's mode. |

All 33 cases of `tests/fleet` passed. One had first failed, since the tester's tree had a merge conflict in it just then.
