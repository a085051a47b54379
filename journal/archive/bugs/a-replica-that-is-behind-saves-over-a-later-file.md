# A replica that was behind put an older file over a newer one

**Fixed** for `torch.save` in the thread that wrapped the model. Other writes are as [a leader's](a-stalled-writer-spoils-a-newer-checkpoint.md).

**How it showed.** An attack on the leader's fence found it. A script saved under `RANK == 0`, as then every replica does. One that had stalled wrote step 2 over step 5.

**Cause.** Only a worker that had been told that it leads was fenced.

**Fix.** Every process of a replica is fenced as a leader is, and always leaves a stamp. The stamp now names only the run and the round, so that replicas which write one open file at once still write the same bytes.
A replica that is behind writes nothing over a later file, and the job does not fail for that. Its rename or deletion of one raises.

**Test.** `test_in_a_replica[a_replica_that_is_behind_and_saves_under_its_rank_spoils_no_later_file]`.

**Cost.** Each replica's archive has one more record. Under `RANK == 0` the disk holds a draft from every replica at once, and each reads the store once for a save.

**Attacked** with a healthy job of two replicas, in which first and second processes saved, renamed and copied shared files and their own in every step. All held the last step.
