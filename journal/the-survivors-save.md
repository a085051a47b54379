# The survivors' save

## The problem

When half the hosts lost power, the others had the newest model in memory, and could do nothing with it. A save is a series of committed
rounds, and a ring without a quorum commits none. They waited for 622 s, ended, and the next launch did all steps since the last
checkpoint again.

They may not simply write the log either. They cannot tell a dead majority from one that is cut off and trains on, and an entry of
theirs would take the number of that majority's next one.

## The design

A committed step is final, so the survivors' state is a true past of their run, whoever else lives.

1. **Write.** A `Job` whose ring has refused a step asks it for the survivors: those within reach that have the same last step. They
   write the files of an ordinary checkpoint, with no round. The files are cut as for the last crew, so survivors that disagree on who is left still write the same ones. Each takes every n-th share, and after each deadline its neighbour's too.
   The first survivor first writes the training log's last records, since their scribe may be dead, and a resume would not make them again.
2. **Agree.** Each file is named by its hash. The first four survivors each try to create an *offer*, which lists all files and is named
   by their hashes. One that finds it there has the same state as another. It waits until all files exist, and then creates the mark *whole*. A lone survivor does both.
3. **Adopt.** The next launch, once it has found the lease lapsed, appends the entry that the run itself would have written, and then its claim.
   It does so only if the log's last entry is of that run, and has a lower serial. So a rollback, another launch or a later save each
   rule it out, by the test that a late confirmation already had to pass. From there on it is an ordinary checkpoint.
4. **Remove.** An offer goes, with its files, when the log has passed its serial. No launch can adopt it then, so the two cannot race.
   An adopted save has its forerunner's ordinal, so it takes none of `keep`'s places, and goes at the next checkpoint unless it has a tag.

## What it gains

`python -m benchmarks.hosts power-cut` freezes two of four hosts, whose model has 1e6 values. In each of three runs the others had saved 9.7 s later, and the next launch
did none of the 13 steps again. That is nearly all detection. A large state was not timed: each of 128 survivors of the reference job hashes 14.4 GB, and writes 113 MB.

The checker of `Job` had no fault that kept a ring stuck for so long. With the new `power_cut`, four runs resumed from such a save, and matched their replay in plain PyTorch.
Reading that checker showed what I had missed: the training log's last records died with their scribe.

## Options that were dropped

- **A short ring that commits notes only.** The save's stages would run unchanged. But it is a second kind of ring beside a majority that may live, in the protocol's most delicate part.
- **Resume straight from the offer.** Then rollbacks, exports, retention and the check for mixed copies would each need a second case.
- **One offer for each run, replaced by later ones.** Whoever replaces it must remove the older files, while a launch may be adopting them.
- **Save on another thread, while the caller waits in the ring.** The script's `state_dict` would run off its thread, and a step could commit under it.

## Limits

- Under an eighth of the crew do not save. Each would have to copy much of the state, and one worker that is cut off from a healthy job would do so for nothing.
- A lone survivor's bits are compared with nobody's.
- A step whose commit none of the survivors has heard is done again. So are all, if the survivors are killed before their ring has refused a step.
- Each time that a ring sticks at a new step, one more save lies in the folder until the next checkpoint.
- Sharded replicas do not save: all processes would have to take part, and only the first hears of the refusal.
- The survivors' residuals are written off with those of the dead, since an owed round needs a ring.
