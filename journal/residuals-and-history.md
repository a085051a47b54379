# Where residuals and missed steps are kept

## Residuals that outlive the process

A step can commit with the contribution of a worker that has just died, so the staged residual must
be safe before its last piece leaves, and this may cost a healthy step nothing.

| option | for and against |
|---|---|
| write a file each step | 4.8 GB a step at full size |
| one buffer, updated in place, undone on abort | 1x less memory, but floats do not undo bit for bit |
| keep the messages, and apply them at the commit | 1/16 of the memory, but needs the gradient, which dies with the process |
| **two mapped files, each sealed with its account** | the codec writes the staged residual there anyway |

The worker never decides which file counts. The record names an *account* (the last sum that counted
the worker, and how many residuals it has inherited), and the file with that seal is the one. An old,
foreign or handed-over file has the wrong seal. A torn one fails the checksum, which the codec computes
while the values are in registers.

A hand-over uses the same rule. The heir stores the gift beside its files, and the record raises its
count of gifts. Merging is then repeatable after any crash. We first planned to fold the gift into the
heir's next step, which needs no third file; but `leave()` would then block until the others step.

Shared memory has small pages by default. Encoding and decoding 120e6 values on one thread took
0.207-0.215 s so, and 0.182-0.184 s with huge pages. `MADV_COLLAPSE` gets them without any setting,
but only in a mapping aligned by hand, which our first try was not. Collapsing a full file took 1.4 s
for 480 MB, so we allocate one byte in each 2 MiB, collapse, and then allocate the rest.

## When the files go

At first any end of a `with` block closed the ring. So a trainer that ran out of memory lost its
residual, while one that was killed kept it. Now only an orderly end gives it up. The price is files
that nobody comes back for, which a person can remove, whereas a residual cannot be made again. We
rejected removing them after `write_off_after`: that clock runs only while a ring does, and a job that
is down for a day may still go on from its files. `ringsum doctor` lists them instead.

## Three buffers, not two

Sums could be decoded into the old residual's buffer, which is free once the step commits. That gives
2.1x the gradient in memory instead of 3.1x, but decoding could then start only after the commit, and
all of it would be exposed. We chose time. The two-buffer form was not built.

## History

The bounds below, and the third file above, have since been replaced: see [catch-up](catch-up-as-a-state-machine.md) and
[leaving](archive/leaving.md).

The first design had each owner keep its stripe of every step, and send a spare copy elsewhere. Two
observations replaced it.

- Every member ends a step holding the whole result, so a spare copy needs no traffic. Three members
  keep each of 16 shares, chosen by hashing their names. A returning worker needs no knowledge of the
  rings that it missed, and holds a few sockets rather than one for each owner. Three proved too few
  for a large ring: see [coming back](coming-back.md).
- Nobody can need a step unless the record lists a living absentee, or a newcomer is fetching a model.
  A donor says the latter in its vote. So a healthy job keeps no history at all.

Counting history in steps alone was a mistake that we caught on paper: with 1 ms steps, 128 of them
are gone long before `patience` runs out. More are kept while they fit in 128 MiB. A test with
`history=0` caught another: a newcomer could never get from its copy of the model to the present.
