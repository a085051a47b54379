# Seeing a running job

## The problem

The status named a slow or hung worker, and then said "look at its stack, with py-spy". That takes a login on that host, the right to trace processes, and a worker that still hangs.

## Stacks

Only the last was built.

| option | verdict |
|---|---|
| py-spy, started by the worker or its agent | It also sees a replica's other processes and native frames. But it must be allowed to trace, which containers and Yama often forbid, and it lags behind new Pythons. |
| A Python thread that answers | It cannot run while another holds the interpreter's lock, which is the case that matters. |
| `faulthandler`, by a signal, at any moment | It reads frames that running threads are changing, so asking could crash a healthy worker. |
| **The same, once we hold the lock or have waited 0.5 s for it** | Either way no frame is changing. The network's threads answer, and they need no lock. |

The signal is ignored before `faulthandler` takes it, so that a late request cannot kill a process whose interpreter has ended. A test asks three busy workers 100 times.

Left: a replica's other processes, and a loader's.

## Timelines

A full-size step has tens of thousands of events on each worker, so 1,000 workers would give gigabytes. Each worker therefore cuts its own rounds into six phases, and only chosen workers keep their chunks.
A recording stops by itself, since the command may be interrupted. Hosts' clocks may differ by more than a phase, so each worker's times are placed by when its answer to the start arrived. That is late by one trip.

## The checkpoint's age

On a preemptible fleet the member that is asked has often joined since the last save, so the time must be a part of what members agree on. It rides in the confirmers' notes.
As a float it made those 44 bytes, where a test allows 24. It is now the whole seconds since the last save.

## A pause on storage that is down

The command used to wait 15 minutes, until the job itself failed. A slow save must not be taken for a failed one: a full-size save has taken 75 s. So the job answers only once a save has failed, and three deadlines have passed.

## Forks and exports

A fork is a claim and a checkpoint in a new log, written after the files. Hard links would spare the copy on one disk, but they would be a second path, and damage would reach both jobs.

`--part ema` could have dropped `module.` by itself. But a script that strips that prefix and loads with `strict=False` would then load nothing, in silence. So a part may now name a module, and `--part ema` is unchanged.
