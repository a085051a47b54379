# Two releases under one job's name

## The problem

The store's values were our own structs, and those change with each release. So 0.2.0 could not read what 0.1.0 had left in etcd, and an upgrade needed a new name. A worker of the wrong release failed
on that value, and was told to "choose another job name", before it had met a worker that could name its release.

## Options

| option | verdict |
|---|---|
| Keys that have the release in their names | An upgrade works, but two releases then run side by side under one name. |
| A number for each format, and a reader for each old one | Each release needs more code, and an older worker still cannot say what is wrong. |
| **An outline that never changes, in front of each value** | Chosen. It has the run, its members' addresses, its launch, and who has closed. |

A worker makes a view from another release's outline, and the rendezvous treats it as any last run. If a member answers, the greeting names its release. If the run has ended, the next begins.

The outline has the layout of 0.1.0's whole value, and that release ignores bytes that follow. So 0.1.0 finds a newer job's workers too, and a job can go back to it. It has no words for
a refusal, but prints the version that it is sent, so a greeting now says `0.2.0 (another release)`. The cost is that a view lists its members twice.

## Two builds of one version

Messages and routes changed after 1314e3e6, which also greets as 0.2.0. Such workers waited out `join_timeout`, each saying that the other did not answer. Greetings and values now say `0.2.0+2`.
In either order, a newcomer and a restart then name both builds, and a run follows the other build's killed one.

## What was run

Tag v0.1.0 was built, and so was a 0.2.1 whose view has one more field. Each row passed on etcd 3.4.23 and on the coordinator. The first three also passed on 0.1.0's coordinator.

| | |
|---|---|
| 0.1.0 joins a running 0.2.0, and the reverse | The newcomer names both releases, and the job goes on. |
| They meet in a rendezvous, with either as the host | The same. A host of 0.2.0 also logs it, and gives up with those words. |
| One follows the other's run, closed or killed | It starts at once, or after 5 s. |
| A `DataParallel` script saves and ends under 0.1.0, 0.2.0 and 0.2.1 in turn | Each resumes at the last one's step. |
| `ringsum pause` on a `Job` of 0.2.0, then 0.2.1 | It resumes at that step, and refuses a worker and a command of 0.2.0. |

`tests/core/test_upgrades.py` has the bytes that 0.1.0 left in etcd. `portable.rs` pins those of the outline.
