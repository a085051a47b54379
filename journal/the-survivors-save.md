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
   write the files of an ordinary checkpoint, with no round. Each copies its shares on the caller's thread, uploads them in the background, and goes back to its ring. The files are cut as for the last crew, so survivors that disagree on who is left still write the same ones. Each takes every n-th share, and after each deadline its neighbour's too.
   The first survivor first writes the training log's last records, since their scribe may be dead, and a resume would not make them again.
2. **Agree.** Each file is named by its hash. The first four survivors each try to create an *offer*, which lists all files and is named
   by their hashes. One that reads another's name in it has the same state as that one. It waits until all files exist, and then creates the mark *whole*. A lone survivor does both.
3. **Read.** Every reader takes the latest whole offer for the log's next entry (`Folder.last`). It does so only if the log's last entry is of that run, and is of an earlier save.
   So a rollback, another launch or a later save each rule it out.
4. **Adopt.** A launch or rollback that has passed its checks appends that entry, and then its own. From there on the log has it, with an ordinal of its own, and the claim thins as a save would.
   A launch may die between the two. So a woken run's confirmation compares the entry's name and files, and saves again if they are another's. An offer's folder names its round, so it shares no file with an ordinary save.
5. **Remove.** An offer goes, with its files, when the log has passed it. Before that, its run drops all but the latest whole one, when survivors begin or end a save and when an ordinary save fails.
   The dropper and an adopter both create the offer's *fate* first, and only the one who created it goes on.

At 02a09384 only a launch read the offers, and adopted one before its own checks. That lost confirmed saves: see [the false confirmation](bugs/a-final-save-is-confirmed-and-is-not-in-the-log.md).
`tests/checkpoints/test_folders_at_random.py` draws launches, refusals, survivors' saves, rollbacks, forks and purges against a plain model. All 12 of its seeds fail at 02a09384.
It also found a hole in the first form of this design: after a launch had died between its two entries, the woken run's next survivors' save had the adopted one's serial, and was passed over. Offers are now ordered by round.

## What it gains

`python -m benchmarks.hosts power-cut` freezes two of four hosts, whose model has 1e6 values. In each of three runs the others had saved 9.7 s later, and the next launch
did none of the 13 steps again. That is nearly all detection. A large state was not timed: each of 128 survivors of the reference job hashes 14.4 GB, and writes 113 MB.

The checker of `Job` had no fault that kept a ring stuck for so long. With the new `power_cut`, four runs resumed from such a save, and matched their replay in plain PyTorch.
Reading that checker showed what I had missed: the training log's last records died with their scribe.

## Options that were dropped

- **A short ring that commits notes only.** The save's stages would run unchanged. But it is a second kind of ring beside a majority that may live, in the protocol's most delicate part.
- **Resume straight from the offer.** Then rollbacks, exports, retention and the check for mixed copies would each need a second case.
- **An ordinary save as soon as the ring goes on**, which would sweep the offer. Six short freezes would then add six checkpoints, of which the default `keep` holds five. That fills the same disk, and pushes out the saves that the user asked for.
- **Take the snapshot on another thread too.** The script's `state_dict` would run off its thread, and a step could commit under it.

## Limits

- [Too few survivors](bugs/some-survivors-cannot-save.md) do not save.
- A lone survivor's bits are compared with nobody's.
- A step whose commit none of the survivors has heard is done again. So are all, if the survivors are killed before their ring has refused a step.
- Up to two survivors' saves lie in the folder beside the kept checkpoints: the last whole one, and one that is being written.
- On storage that hangs, the survivors put the launcher's restart off for `RINGSUM_SAVE_OVERDUE`.
- Sharded replicas do not save: all processes would have to take part, and only the first hears of the refusal.
- The survivors' residuals are written off with those of the dead, since an owed round needs a ring.
