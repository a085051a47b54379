# Checks of the promises

Someone who wrote none of the code holds the running system against [the list](promises.md). Every worker and every member of the
store is its own process, and records what it gave and got while faults strike. *Kept* means that it was exercised, that no record broke it, and
that no known issue does. A promise that a known issue breaks is *broken*, whether or not these runs met it.

## 2027-01-05, at 795420a

137 runs, 2,171 faults and 25,854 steps, besides the uncounted steps of the `Loader` jobs. Seeds were drawn from 50728430 and from 114904550 on;
they fix a job's settings, and not its timing. Jobs had up to 9 workers, two jobs to a core. 12000fd, which moves one line, had only its own test.

| jobs | runs | faults | of what kinds |
|---|--:|--:|---|
| NumPy, on both stores | 21 | 519 | kills, freezes, cuts, refused connections, hung threads, slow links, old and empty disks and stores, twins, signals, NaN |
| `DataParallel` and `Loader`, replayed in plain PyTorch | 28 | 425 | kills, freezes, stalls, leaves, Ctrl-C, resumes on other sizes |
| saves and rotations in NumPy, PyTorch, replicas and the five frameworks | 50 | 1,111 | 959 struck just before a call on the disk: kills, freezes, stalls, a full disk, and 33 deaths of the whole job. 2,399 checkpoints were read as they appeared |
| one run at a time | 26 | 26 | silent rings with newcomers, growth, requeues, restarts with and without a load |
| the launcher, strangers, a forger in etcd, repeatable bits | 12 | 90 | |

No record had a wrong sum, a checkpoint that was lost or not what its name says, or an exit 0 without its result. Two jobs ended aloud: one by
[a false `CallMismatch`](archive/bugs/a-save-raises-a-false-mismatch.md), and one after its store forgot (X6). A replica that was frozen in a save exited in place of replaying.

Earlier, 89 runs at 51d591d and 47 on the fixes that followed it found these:

- Fixed, and rerun: a job killed in its first save could not start again (but for the instant before the rename), and a worker that woke after the end waited 300 s.
- Fixed: [an announced restart moved the weights](archive/bugs/an-announced-restart-moves-the-weights.md).
- Open: [a folder leaves its name on NFS](archive/bugs/a-folder-leaves-its-name-on-nfs.md), [returned members cannot answer a collective](archive/bugs/returned-members-cannot-answer-a-collective.md),
  and [a zero residual was written off](archive/bugs/a-zero-residual-is-written-off.md). In three jobs with a stream or a sampler of their own, a step's buffers came from a batch that did not count; the cause is not known.

### Verdicts

**Kept (46):** P2, P3, P9 to P12, P14 to P20, P22 to P25, P27 to P32, P34, P38 to P40, P42 to P44, P46, P47, P49 to P51, P54, P55, P58, P62, P65, P68, P72, P90, P91, P93, P95.

**Kept in the part that was exercised (10):** P66 (what is compared), P70 (not bit for bit under PyTorch), P75 (epochs' ends and restarts), P85 (step, epoch and best checkpoint),
P96 (`status` of a frozen worker), P99 to P102 (a wrong, short or missing secret, eavesdropping, garbage, forged values, which may stop a job aloud until they are removed),
and P53 (but for the interrupted call of P56).

| broken (33) | by | seen here |
|---|---|---|
| P1, P7, P13, P41 | two runs at once, or both sides of a cut, when the store forgets; an etcd member with an old disk | no |
| P4, P35, P37 | jobs that end though enough workers have the model: in a collective, in a short view, or after the store forgets | yes |
| P5, P98 | the recognizer's loss, which the documents admit | not run |
| P6, P52 | untracked variables, sums divided by `world_size`, spare batches in a script's own sums | no |
| P8 | a reused folder on NFS, a merge that the whole job dies in, a script's own files | the first |
| P26 | a zero residual that is written off | yes |
| P33 | a rollback through an earlier step's `state_dict()` | no |
| P36 | a worker whose copy is of a later epoch raises, and needs a restart | yes |
| P56 | a false `CallMismatch`; a call that is taken for the repeat of an interrupted one | the first |
| P57 | as worded, and on purpose: rank 0 leads even when it did not count. The new rule held | yes |
| P59 | a script's own files, and exports that are left to rank 0. It held for every `save` | no |
| P60 | on purpose: a job that saves under `is_leader` exits 70 once rank 0 has been away | yes |
| P61 | buffers from a batch that did not count | yes |
| P71 | resumes that skip or repeat an epoch's end, and a warm start that is taken for a resume | no |
| P74, P76, P77, P79 | streams and samplers of a script's own miss and repeat samples after a fault | yes |
| P81, P86 | a validation may lack a lost worker's share | the first |
| P83 | the jobs that ended, above, were Trainer's and Accelerate's | yes |
| P87 | a merge that the whole job dies in. It held in every run | no |
| P89, P92 | what a replica's script reads from `RANK` and the like | no |
| P94 | two jobs of one name share residual files | no |
| P97 | other programs can change some files in a drill | not run |

**Not exercised (14):** P21, P45, P48, P63, P64, P67, P69, P73, P78, P80, P82, P84, P88, P103.

Nothing here tested a power cut, a real NFS, cuts under PyTorch, a GPU or a large ring.

### Rules of the checkers that changed

Each follows a documented change: rank 0 leads when idle; a step without members moves no weight; a worker whose own thread is stuck fails aloud.
Jobs that declare their result must now succeed, where exit 70 used to pass.

Two more came from the author of the `Loader`'s fixes. A resume must now begin in the epoch that the script was in when it saved, which is as strict. A short last step's repeats
must be taken back, which is stricter, except for a worker that repeated the step after Ctrl-C: there either gradient passes, which is looser than the documents.

The three rules that the PyTorch checker's author had loosened were left as they were.

## 2027-01-05, again at bc85c33

After that day's last fixes: 102 runs, 1,523 faults (747 of them in saves) and 18,947 steps, besides those of the `Loader` jobs. 1,778 checkpoints were
read as they appeared. Seeds were drawn from 1541180 on. The checkers and their rules were the same, and nothing was rerun.

No record had a wrong sum of gradients, a checkpoint that was lost or not what its name says, or an exit 0 without its result. **Four runs failed:**

| seed | what happened | what it is |
|---|---|---|
| 1541340 (Accelerate), 1541344 (Fabric) | A frozen worker took a copy from a later epoch, and its next save raised `Unsupported`, blaming a correct script. The others went on. | That it needs a restart was known (P36). [The false error](archive/bugs/a-copy-from-a-later-epoch-blames-the-script.md) is new, and open. |
| 1541323 (`Loader`) | A validation lacked 30 of 120 samples: a worker was killed, and only the sum went on without it. | A wrong number, and a known issue (P81): a worker lost between the loop and its sum. The checker files that as known only after a step with members, and this step was refused. |
| 1541225 (one run at a time) | The job never started, since the coordinator's port was in use. | The checker's fault: it picks a port, and frees it before the coordinator binds it. This run tested nothing. |

The runs that passed met these again. One job ended aloud after its store forgot (X6). Streams and samplers of a script's own missed or repeated samples. Jobs that
save under `is_leader` raised `Unfinished` once rank 0 had been away. Workers that came back at the job's end were told so, or waited out `join_timeout`. One replica said
that it had closed its model, one worker raised `TooFarBehind`, and one more raised after a copy from a later epoch; their jobs finished. Some jobs left hidden folders behind.

**No verdict changes.** The failures fall under P36, P81 and P83, which were broken already. What was not exercised before still was not.

## 2027-01-05, at 26404b0 and 33dcf58

370 runs, 4,678 faults and 48,465 steps, of which 156 runs were at 33dcf58. Later fixes were not checked here. Seeds were drawn from 10770930, 13258050,
157421460, 162850630, 136474140 and 66673530 on; the first runs of the new checks had seeds of their own. Jobs had up to 9 workers, two or more jobs to a core.

| jobs | runs | faults | of what kinds |
|---|--:|--:|---|
| NumPy, on both stores | 36 | 875 | as before, and now with collectives at a `min_workers` of 1 or 2, and short views whose members die |
| `DataParallel` and `Loader`, replayed in plain PyTorch | 85 | 1,780 | as before, and now with stops at an epoch's last step, and kills in a validation and before its sum |
| saves and rotations in NumPy, PyTorch, replicas and the five frameworks | 64 | 1,667 | 1,384 struck just before a call on the disk, with 123 deaths of the whole job, most of them in jobs that merge or cannot exchange folders. 3,389 checkpoints were read as they appeared |
| one run at a time | 58 | 58 | as before, and now `sys.exit(1)` and then a fresh run, cuts from the store with newcomers and a lease of 6 to 9 s, and a store that comes back empty |
| a restarted rank 0 whose set-up clears the folder, in seven scripts | 12 | 12 | kills |
| the frameworks against their own DDP, their samples, validations and refusals | 52 | 80 | kills, freezes |
| a scene for each of eleven promises that had not been exercised | 52 | 124 | replicas that differ, lost quorums, forks, a sample that kills, late workers, half-loaded copies |
| the launcher, strangers, a forger in etcd, repeatable bits | 11 | 82 | |

No record had a wrong sum, a save that ringsum lost or that was not what its name says, two runs at once, or an exit 0 without its result. `EvalLoader`'s validations were all whole,
after some 150 calls had raised `WorkerMissing` and begun again. **Eighteen runs failed by the system's fault.** None lost data or gave a wrong number:

| runs | what happened | what it is |
|--:|---|---|
| 6 | All members of a view died inside a collective or a save. Evicted workers said "still trying" for good, and restarts waited for a new run. One view was too short to step, at `min_workers=3` of 4. The others could step, at 1 or 2. | P4, P83. The first is a known issue, but keeping `min_workers` below `workers` did not avoid it. The guarantees admit the others. Seeds 13258072, 162850654, 157421502, 136474176, 136474248, 136474268. |
| 1 | In a NumPy job with no `finish()`, a worker was killed as the last commit spread. Two got it and closed. The other two were too few to learn it, and got `OutcomeUnknown` for good. | P4, P60 (X1). New. Seed 136474172. |
| 2 | A worker was lost in set-up, and all restarted. Each restart took the others for a job that was setting up, and failed after 6 s. In the first it took 17 such lives and 43 s to start. | P36. New. Seeds 136474212, 66673543. |
| 9 | An epoch's small last step lost a reader, and committed with under an eighth of a full one's samples, as 4 of 48. Each sample still counted once. | P78. New. Most runs of that scene. |

In one of the six, `join` also gave up with "the store does not answer", though the store was never struck (P43, new). Two more jobs ended aloud, as X5 and X6 allow.
Ten other runs failed by the checkers' fault, as listed at the end. With those mended, 26 more runs at 33dcf58, which are not counted above, all passed.

### Verdicts

They take the known issues as they stood at 33dcf58.

**Kept (49):** P2, P3, P9 to P12, P14 to P32, P34, P39, P42, P44, P46, P47, P49 to P51, P53 to P55, P62, P63, P67 to P69, P72, P73, P80, P81, P90, P93, P95. P81 is kept
by an error, which the script must catch.

**Kept in the part that was exercised (17):** P33 (loads in NumPy; not a rollback through an earlier `state_dict()` under PyTorch), P45 (2.9 gradients when healthy and
4.4 at the peak; no snapshot or holdback), P48 (a half-loaded model; no damaged chunk), P61 (`DataParallel`, buffers included; not `ddp_hook`), P64 (not the loader's
place), P70 (not bit for bit under PyTorch), P75 (epochs' ends and restarts), P82 (one small job in each framework, with few options), P85 (step, epoch and best
checkpoint), P88 (options and callbacks; not sharding or other releases), P94 (jobs that share a store; not two coordinators on one machine), P96 (`status` of a frozen
worker), P99 to P102 (as before), P103 (a restart's copy under `DataParallel` unpickles nothing).

| broken (36) | by | seen here |
|---|---|---|
| P1, P7, P13, P41 | two runs at once when the store forgets a silent one; a firewall that refuses; an etcd member with an old disk | no |
| P4, P35, P37 | jobs that end though an evicted worker has the model, or after the store forgets; the first three findings above | yes |
| P5, P98 | the recognizer's loss, which the documents admit; a spike just before step 100 | not run |
| P6, P52 | untracked variables, sums divided by `world_size`, spare batches in a script's own sums, Trainer's count of tokens | no |
| P8, P59, P87 | a script's own files, exports that are left to rank 0, and a set-up that deletes through another program. They held for every `save` | no |
| P36 | a copy from a later epoch needs a restart; restarts that wait for one another's set-up | yes |
| P38 | a cut may evict a healthy neighbour | no |
| P40 | **newly, and on purpose**: a ring stops when its lease runs out, after 450 s without the store. The new rule held | yes |
| P43 | `join` blames a store that was never struck | yes |
| P56 | a call with the same values is taken for the repeat of an interrupted one | no |
| P57 | as worded, and on purpose: rank 0 leads even when it did not count. The new rule held | yes |
| P58 | **newly, and on purpose**: a restart is given the latest of a series of checkpoints, and not the path that the first workers got | no |
| P60 | on purpose: a job that saves under `is_leader` exits 70 once rank 0 has been away; workers that miss the last commit | yes |
| P65, P66 | a first `autograd.grad` in a replay; a later stage's own scheduler; weights that are cloned after wrapping | no |
| P71 | an epoch counter of the script's own, a save after a `break`, a warm start that is taken for a resume | no |
| P74, P76, P77, P79 | a stream that resumes on other workers misses and repeats samples, within `lost`; one pass of a short last step | the first |
| P78 | a small step that loses a reader | yes |
| P83 | the jobs that ended, above; a copy from a later epoch; exports that are left to rank 0 | the first |
| P84 | Lightning's and Trainer's last epoch lacks what faults cost, aloud; streams. No sample counted again before all had | the first |
| P86 | under Accelerate and Fabric a validation lacks a lost worker's samples, aloud. It held under Trainer and Lightning | yes |
| P89, P92 | what a replica's script reads from `RANK` and the like | no |
| P91 | a restart dies of loading a save of the script's own that was cut short | no |

**Not exercised (1):** P97. Its known issue is gone, but no drill was run.

Nothing here tested a power cut, a real NFS, cuts under PyTorch, a GPU or a large ring.

### Rules of the checkers that changed

Stricter: a validation that lacks samples, buffers from a batch that did not count, and a stream that repeats samples after a restart or a resume on as many workers now fail,
where they were noted as limits. On other workers a stream's misses and repeats must stay within `lost`. Every check that chooses a port has a network of its own, which ends that race.

Three follow a documented change. A step without members moves nothing under a scaler too (one run failed by the old rule). A step on spare batches alone must keep the old
buffers (two runs). The script validates again on `WorkerMissing`.

The other seven were mistakes in checks that are new, and were mended:

- A script that saves at an epoch's last step raised after a copy from a later epoch. That is the known issue under P36, and is now noted like its other forms.
- A script resumed from its best checkpoint without that one's score, and so wrote over it.
- A job that needs all its workers had one killed for good at its end.
- A listing raced with a draft's removal.
- A collective's answer was unpickled, which the documents allow.
- Lightning's and Trainer's warning of a short last epoch was not recognized (two runs). That is now noted as a limit, and P84 is broken.

## 2027-01-06, at 6a7cdcf

The checkers of the earlier checks were lost, but for the first two. Those two and new ones are now [in the project](../tests/promises), where one command reruns them. Later fixes were not checked here.

364 runs, 8,176 faults and 61,055 steps, while the new checks were being written. Seeds were drawn from 307110422, 847759990, 42276432, 372866366, 638629824, 822432934, 293721892,
32818067 and 587479526 on. Some 50 more runs, with seeds of their own, tried a check or a form of a scene. Jobs had up to 9 workers, up to three jobs to a core.

| jobs | runs | faults | of what kinds |
|---|--:|--:|---|
| NumPy, on both stores | 39 | 1,036 | kills, freezes, cuts, refused connections, hung threads, slow links, old and empty disks and stores, twins, signals, NaN |
| `DataParallel` and `Loader`, replayed in plain PyTorch | 72 | 1,702 | kills, freezes, stalls, leaves, Ctrl-C, resumes on other sizes |
| saves and rotations in NumPy, PyTorch, replicas and the five frameworks, and a leader's own `torch.save` | 114 | 2,497 | 1,744 struck just before a call on the disk: kills, freezes, 132 full disks, 172 deaths of all, and 82 requeues whose old workers woke later. In half the jobs rank 0's set-up cleared the folder. 7,725 checkpoints were read as they appeared |
| scenes | 139 | 2,941 | silent rings with newcomers, restarts of all, growth, odd callers, strangers (most of these faults), a forger in etcd, stray replicas, the launcher, forged records for `ringsum check`, and seven scripts under `ringsum drill` |

No record had a wrong sum of the gradients that were handed in, or a checkpoint that was torn, stale or not what its name says. **But files were lost, and one gradient was wrong:**

| runs | what happened | what it is |
|--:|---|---|
| 6 | Rank 0 restarted just as the others ended, and its set-up deleted what the job had saved. In one the job exited 0 with no file at all. A scene now shows that every time, under `ringsum run`. | P8, P59, P87, P91. [Lost data](archive/bugs/a-restart-at-the-end-deletes-the-result.md). The known issues admit it only as "no member answers". Seeds 372866371, 307110437, 293721894, 293721926, 293721938, 32818127. |
| 1 | After Ctrl-C in an epoch's short last step, the repeated step counted a batch twice. | P72, P74. A wrong number. The first check had loosened its rule for this, and no known issue had it. `training`, seed 23. |
| 3 | In a resumed Lightning job, every restart raised `CallMismatch`. | P83, P85. [New](archive/bugs/a-resumed-lightning-job-bars-restarts.md). Seed 587479585, and two reruns. |
| 3 | A NumPy script raised after its last step, and `ringsum run` exited 0. | P93. [The journal admitted it](archive/bugs/launcher-excuses-what-the-others-cannot-know.md), and the guide said otherwise. Seeds 42276442, 372866391, 293721937. |
| 1 | A restart gave up on a job that was setting up. | P36. [A fix's cost](archive/bugs/restarts-chase-a-dead-set-up.md). Seed 32818080. |

Three small ones: [a requeue may wait 15 s](archive/bugs/a-requeue-waits-for-the-old-rendezvous.md), [a replica hides why its save failed](archive/bugs/a-replica-that-fails-in-a-save-hides-why.md), and with
`merge=True` the path that a function is given is already a folder, which the guide does not say. Four jobs ended aloud, as X5 and X6 allow. In about 100 runs a worker came back
too late, or from too far behind, and failed aloud (X14).

### Verdicts

They take the known issues as they stood at 6a7cdcf. A promise that has no check of its own is judged by the checks that imply it, as P2 is by P11.

**Kept (35):** P2, P9 to P11, P14, P16 to P25, P27, P29 to P31, P39, P42 to P44, P46, P47, P49, P50, P53 to P55, P62, P63, P68, P81, P95.

**Kept in the part that was exercised (20):** P3 (but for P26), P32 (as many workers), P33 and P34 (loads in NumPy), P61 (`DataParallel`, not `ddp_hook`), P64 (weights, optimizer, rate and tracked objects),
P67 (the error), P69 (four refusals), P70 (resumes at the saved step; not bit for bit), P73 (sockets and files), P75 (epochs' ends and restarts), P90 (kills and freezes of either process),
P94 (the launcher's leftovers), P96 (`status` of a frozen or dead worker), P97 (four forgeries, five bad habits, one good script, and a real file against Python and a shell),
P99 to P102 (a wrong, short or missing secret, eavesdropping, garbage, forged values), P48 (copies under kills; no damaged chunk).

| broken (36) | by | seen here |
|---|---|---|
| P1, P7, P13, P41 | newcomers replace a silent run that the store has forgotten; a firewall that refuses; an etcd member with an old disk | the first |
| P4, P35, P37 | jobs that end though a worker has the model, or after the store forgets | yes |
| P6, P52 | untracked variables, sums divided by `world_size`, spare batches in a script's own sums | no |
| P8, P59, P87, P91 | a restart that deletes saves as the job ends; a script's own files | the first |
| P12 | a gradient from before a copy, after an interrupt | no |
| P26 | a damaged residual that nobody announces | no |
| P36, P60 | workers that come back at the end, or with a later epoch's copy; own files and exit 70, on purpose | yes |
| P38 | a cut may evict a healthy neighbour | no |
| P40, P57, P58 | as worded, and on purpose: the lease, an idle rank 0 that leads, the latest of a series. The rules that replace them held where they were met | P57 |
| P56 | a call with the same values is taken for the repeat of an interrupted one. A call that differs got `CallMismatch` | no |
| P65, P66 | a first `autograd.grad` in a replay; a later stage's scheduler; clones | no |
| P71 | an epoch counter of the script's own, a save after a `break`, a warm start | no |
| P72, P74 | Ctrl-C in a short last step | yes |
| P76, P77, P79 | streams and samplers of a script's own miss or repeat samples | yes |
| P78 | a small step that loses a reader. No sample that kills was tried | no |
| P83, P85 | restarts in a resumed Lightning job; exports that are left to rank 0 | the first |
| P84 | Lightning's and Trainer's last epoch lacks what faults cost. No sample counted again before all had | yes |
| P86 | under Accelerate and Fabric a validation lacks a lost worker's samples. It held under Trainer and Lightning | yes |
| P93 | exit 0 after a NumPy script raised | yes |

**Not exercised (10):** P15 (no call counted after an `OutcomeUnknown`), P28, P45, P51, P80, P82, P88, P103, and P5 and P98, which the documents admit to be broken.

**Not exercised, and broken by a known issue (2):** P89 and P92, by what a replica's script reads from `RANK`. Replicas kept identical weights in every run.

Nothing here tested a power cut, a real NFS, cuts under PyTorch, a GPU or a large ring. Each check was shown to fail: `tests/promises plants` forges a record or plants a bug in 39 ways, and all were caught.

### Rules of the checkers that changed

The first two checkers were committed as they were, and the next commit has the changes that earlier checks list above. Stricter than in those: a step that is repeated after Ctrl-C must take its repeats back too.
The three rules that the PyTorch checker's author had loosened were left as they were.

Loosened here, each now noted as a limit:

- A worker may be told that the job has finished without it once the others have made their last validation, and not only once one has exited. So may one that is in its last save (one run).
- A restart may give up on a job that was setting up (one run).
- A replica may exit if a save fails on only one of its processes, as its guide says (one run).

Eleven runs failed by mistakes in the new checks, which were mended:

- Two runs that should have had the same bits had different names, which seed the rotations (three runs).
- P21 was counted in steps, and not in gradients (three).
- A requeue froze a worker that had yet to join, which woke and joined the next run (two).
- A script made the folder that a merge had made, another had a division by the world size that never ran, and a replica's error at its other process's death was not recognized.

One run also had Lightning's samples recorded a step late.

## 2027-01-06, again at ced32ea

After that day's fixes. One campaign of 11 minutes, with 14 jobs on 12 cores and seeds from 756646715 on: 198 runs, 2,965 faults and 37,627 steps. 25 runs were of `sum`, 51 of `training`, 74 of `saves`
and 48 of `scenes`. 1,326 faults struck just before a call on the disk, and 4,504 checkpoints were read. Every run finished.
The five scenes that it did not draw passed once each, `restart_at_the_end` three times, and the last check's `training` seed 23 and resumed Lightning job once each. The plants were not run again.

No record had a wrong sum, gradient, weight or validation. **Three runs of `saves` failed, and two of them lost files.** The first has since been fixed, and the others are known issues.

| seed | what happened | what it is |
|--:|---|---|
| 756646736 | A replica restarted as the others ended. Its second process deleted the result and the checkpoint, and the others exited 0. | P8, P59, P91. [Lost data](archive/bugs/a-replicas-restart-after-the-end-deletes-the-result.md), through a gap in that day's fix. Reproduced by itself. |
| 756646891 | So did rank 0 of a job that was launched with `RINGSUM_START_OVER=1`. It exited 70. | P8. [Lost data](archive/bugs/start-over-lets-a-restart-delete-the-result.md), which no known issue listed. |
| 756646809 | A job that had saved nothing was told to resume, at every launch. | P6, P65. [New](archive/bugs/a-restart-passes-for-a-checkpoint.md), and loud. Reproduced by itself. |

Known issues that were met: in 60 runs a worker failed aloud, since it came back after the end or, in two, with a later epoch's copy. Seven jobs with files of their own exited 70, and seven of Lightning
or Trainer had a short last epoch. One job ended aloud after its store forgot (X6). The README lists each.

### Verdicts that change

- **Now kept in the part that was exercised:** P12, P72, P74 (with X17) and P78 (no sample that kills was tried). The known issues that broke them are gone, and no run broke them.
  P12's rare case, an interrupt just after a copy, was not aimed at.
- **Still broken, though what the last check saw is gone:** P8, P59, P87 and P91 (restarts after the end, but no longer under `ringsum run`), P83 and P85 (exports that are left to rank 0, and a script's own variables).
- **Now kept in the part that was exercised, too:** P93. A NumPy script that raises at its end now fails its launcher, in one more run that aimed at it.

The rest stand. P19 had no check this time.

### Rules of the checkers that changed

None was loosened. A step with under an eighth of a full one's samples now fails, since [that is fixed](archive/bugs/a-small-step-loses-a-reader.md). The label went five minutes into the campaign, and no run had used it.

### The reproducers, at ced32ea

150 of the 158 say OK, seven at a time on 12 cores beside the campaign.

- Six say BAD as written, for reasons that their bugs' files give: `replayed_batches_in_own_sums`, `unequal_micro_batches`, `restart_as_the_job_ends`,
  `stale_gradient_has_counted`, `best_only_script_exits_70` and `replica_close_fails_saved_job`.
- Two said BAD under that load, and OK in one run each on an idle machine. `restart_can_never_return` [is too slow to come back](archive/bugs/restarts-that-cannot-succeed.md).
  `fault_in_flush_never_recovers`, which asks for a machine to itself, recovered but evicted one healthy worker. That eviction has not been traced.

## 2027-01-06, briefly at b519996

The same checkers, run by a developer after the last two fixes: 53 runs and 1,142 faults. No sum was wrong, and no file was lost. [Two runs failed](archive/bugs/found-by-the-last-runs.md), so **P74 is broken again**.

## 2027-01-06, at 5d994ba

211 runs, 4,696 faults and 44,958 steps, with up to nine jobs on four cores. Seeds were drawn from 979936992, 959156422, 942383560 and 42598135 on, and the eight scenes that were not drawn
ran once each, from 7731001 on. The kind `talk` is new. The 57 Python tests that are expected to fail, which have the requests and faults behind the known issues, all still fail. The Rust ones were not run.

| kind | runs | faults | also |
|---|--:|--:|---|
| `sum` | 38 | 860 | |
| `talk` | 47 | 1,132 | 99,040 answers, of which 723 were large and 921 were timeouts or missing sources; 1,473 saves, under cuts too |
| `training` | 36 | 643 | |
| `saves` | 58 | 1,112 | 899 just before a call on the disk; 3,780 checkpoints read |
| `scenes` | 32 | 949 | |

Beside those, ten jobs without faults held every value to the bound of P23, with odd shapes, strides, factors and magnitudes from 1e-44 to 1e30. One job each checked draining, `TooFarBehind`, `history=40` and memory.

No record had a wrong sum or gradient, or two answers to one call in a loop. The epoch that missed more samples than `lost` said did not come again. Six runs failed:

| run | what happened | what it is |
|---|---|---|
| `talk` 959156436 | A restart raised `CallMismatch`, having formed a second set-up ring beside the running job. | New: the second finding below. |
| `saves` 979937088 | Rank 0 restarted after the end, and deleted `latest.pt`. | P8. The known issue of `RINGSUM_START_OVER=1`. |
| `training` 979937047 | An epoch's last step was dealt 9 samples, where a full one has 75. Every sample counted once. | P78, as worded. Three of five workers were left, and the dealer takes its eighth of the workers that it deals to. Seen once. |
| `talk` 942383596 | The coordinator forgot while one of two workers was down, and the job ended aloud. | X6. The new checker now says so. |
| `talk` 959156422, 959156426 | A job that needs all its workers did not end after one was killed for good. | A mistake in the new checker, which was mended. |

Five jobs of `sum` ended aloud, as X5 and X6 allow. In 54 runs a worker came back too late, and failed aloud (X14).

### New findings

Each was shown at least three times with workers and store as separate processes, and passes without its trigger. All but the second came from reading the code. All but the last are silent, and no known issue lists any.

| | what happens | promises |
|--:|---|---|
| 1 | A second launch under the same name starts in the first one's last seconds. Its set-up is told `joined_late`, and is given the first's answers. It then founds a new run all the same, with weights that it never loaded, and saves over the first's result. All exit 0. NumPy and PyTorch. | P6, P8, P94 |
| 2 | A restart that cannot find the job at once leaves a thread in the set-up's rendezvous. Once every other rank has such a thread, the next such restart may form a ring with them. It is not `joined_late`, draws its own seed, and deletes the job's saves. A race, shown with two and three workers. | P6, P7, P8, P58 |
| 3 | A second `Collectives(ring)` is given the first one's answers. Its save to the same path is confirmed, and never written. It takes no fault. | P8, P53, P56 |
| 4 | In a NumPy loop without `begin_step()`, a restart's collective before the step gets step 0's answer. Its weights part from the job's, and are saved. | P6, P52, P53, P56 |
| 5 | With a `SharedState` or `save_state`, weights that a restart's set-up loads or broadcasts after `join` replace its copy of the model, unless it calls `load_state_dict`. | P6, P7, P46 |
| 6 | A first NumPy worker that is paused before it resumes from weights alone loads what the others have saved since, and replays their steps on top. | P6, P7, P46 |
| 7 | A NumPy restart that is copied the job's last model takes the final save for set-up. It returns with no file, and exits 0 though the writer dies. | P8, P59, P60 |
| 8 | A NumPy worker that restarts before step 0 makes its set-up's change to the weights twice. | P6, P46 |
| 9 | A collective of over 64 MB that is interrupted late raises `TooFarBehind` when it is made again. | P56 |

### Verdicts

They rest on these runs, and on the known issues at 5d994ba. A promise that has no check of its own is judged by the checks that imply it, as P2 is by P11.

**Kept (37):** P2, P9 to P12, P14 to P18, P20 to P25, P27 to P31, P39, P42 to P44, P47, P49 to P51, P54, P55, P62, P63, P68, P81, P93, P95.

**Kept in the part that was exercised (21):** P19 (absent tensors and abstentions, by P11 and P23), P32 (as many workers), P33 and P34 (loads in NumPy), P45 (3.14 gradients of 120 MB when healthy, with the process's fixed part; no peak),
P48 (copies under kills; no damaged chunk), P61 (`DataParallel`), P64 (one stray replica), P67 and P69 (a few errors), P70 (resumes at the saved step), P72 (Ctrl-C in `backward()`), P73 (sockets and files), P75 (epochs' ends and restarts),
P90 (kills and freezes), P96 (`status`), P97 (forged records and one drill), P99 to P102 (wrong and weak secrets, garbage, forged values).

| broken (39) | by | seen here |
|---|---|---|
| P6, P7, P46, P52 | findings 1, 2, 4 to 6 and 8; untracked variables, and sums divided by `world_size` | yes |
| P8, P59, P60, P87, P91 | findings 1 to 3 and 7; a restart that deletes saves; a script's own files | yes |
| P53, P56, P58 | findings 2 to 4 and 9; a call that is taken for the repeat of an interrupted one | yes |
| P94 | finding 1 | yes |
| P1, P13, P41 | two runs at once after the store forgets | by their test |
| P3, P26 | damage that is announced for only one of two workers; a residual that was not owed, in the simulator | the first, by its test |
| P4, P35, P37 | jobs that end after the store forgets, or with the last holder of a step | yes |
| P36, P65, P66, P83, P85 | workers that come back at the end, or with a later epoch's copy; clones, `autograd.grad` in a replay, and exports that are left to rank 0 | the first; the rest by their tests |
| P38 | a member that cannot be heard may evict healthy ones | no |
| P40, P57 | as worded, and on purpose: the lease, and an idle rank 0 that leads. The rules that replace them held where they were met | no |
| P71 | an epoch counter of the script's own, a save after a `break`, a warm start | by their tests |
| P74, P76, P77, P79 | streams and samplers of a script's own miss or repeat samples | yes |
| P78 | the step of 9 samples, above | yes |
| P84 | Lightning's and Trainer's last epoch lacks what faults cost | yes |
| P86 | under Accelerate and Fabric a validation lacks a lost worker's samples | by their tests |
| P89, P92 | what a replica's script reads from `RANK` | by their tests |

**Not exercised (6):** P80, P82, P88, P103, and P5 and P98, which the documents admit to be broken.

Nothing here tested a power cut, a real NFS, cuts under PyTorch, a GPU or a ring of over 18. The plants were not run again. `talk` was shown to fail: without its `begin_step()` it catches finding 4.
No rule of the earlier checkers changed.

## 2027-01-06, briefly at f35c0ba

64 runs, 1,387 faults and 11,524 steps in under five minutes, with up to 20 jobs on 14 cores: 6 of `sum`, 18 of `talk`, 12 of `training`, 17 of `saves` and 11 of `scenes`.
Seeds were drawn from 500693098 on, and for 14 runs of `talk` from 505662810 on. That is under a third of the last check. No record had a wrong sum, gradient or answer, or a lost save.

**One run failed:** `sum` 500693104, on P25, "w5 was written off at step 93 with a good disk". It is no known issue, and by its record it is the checker's mistake. The disk was not good: the fault `twin` had emptied it
under a frozen w5. That process woke, kept its name, and was killed, so its residual was rightly written off, aloud. The checker looks only 15 s back for such a cause, and this one was 38 s old, since no process of the run,
the harness included, recorded anything for 32 s. The machine seems to have stalled, or its clock to have jumped. The seed was not run again, and the rule is unchanged.

Known issues that showed: a worker came back too late and failed aloud (X14; P36, P60, P65, P83), a job that writes its own files exited 70 (P60), a stream or a sampler of a script's own missed or repeated samples (P74),
and a last epoch of Lightning's or Trainer's lacked what faults had cost (P84).

### The 39 promises that were broken

The fixes' tests were read from the full CI of 95ef291, which has the same code: 2,236 Python tests passed, and 58 failed as expected. The findings' own scripts were not run again.
All nine findings have a fix whose tests pass. Finding 4 is still open for a restart that outlives all the others.

| now hold (4) | by |
|---|---|
| P3, P26 | `test_damage_to_two_workers_is_announced_for_both_though_one_is_lost` and `a_worker_brings_in_no_residual_that_is_not_owed`, whose failure was the simulator's mistake. P23 and P26 held in these runs. X3 and X4 stand. |
| P58 | `test_a_restart_that_has_found_its_job_waits_for_no_second_set_up`, and these runs |
| P94 | `tests/test_overlapping_launches.py`, and these runs |

| still broken (35) | by, in the README's known issues unless it says otherwise |
|---|---|
| P6, P7, P46, P52 | untracked variables, sums divided by `world_size`, and the rest of finding 4 |
| P8, P59, P60, P87, P91 | a restart that deletes saves, a script's own files and exports, and a replaced run that cannot reach the store |
| P53, P56 | the rest of finding 4, and a call that is taken for the repeat of an interrupted one |
| P1, P13, P41 | two runs at once after the store forgets |
| P4, P35, P37 | jobs that end after the store forgets, or with the last holder of an answer |
| P36, P65, P66, P83, P85 | workers that come back at the end, or with a copy from a later epoch or from inside a step; clones; exports that are left to rank 0. `autograd.grad` in a replay is fixed. |
| P38 | a member that cannot be heard may evict healthy ones |
| P71 | an epoch counter of the script's own, a save after a `break`, a warm start |
| P74, P76, P77, P79 | streams and samplers of a script's own |
| P84, P86 | the last epoch under Lightning and Trainer; a validation under Accelerate and Fabric |
| P89, P92 | what a replica's script reads from `RANK` |
| P40, P57 | as worded, and on purpose. They are not among the known issues. |
| P78 | the last check's step of 9 samples. It did not come again in 12 runs, but I found no fix, test or known issue for it. |

The plants were not run, and no rule of a checker changed for these runs. What the last check did not cover, this one did not either.

## 2027-01-06, at 027e0ad

222 runs, 4,432 faults and 39,993 steps in 40 minutes, with six jobs on four cores. Seeds were drawn from 675507031 on, before the four new scenes were added, which changes what a seed of `scenes` draws.

| kind | runs | faults | also |
|---|--:|--:|---|
| `sum` | 25 | 594 | |
| `talk` | 26 | 594 | 58,552 answers, of which 469 were large; 1,014 saves |
| `training` | 49 | 893 | |
| `saves` | 74 | 1,971 | 1,670 just before a call on the disk, with 110 deaths of all and 48 requeues; 5,894 checkpoints read |
| `scenes` | 48 | 380 | |

Beside those:

- 15 runs of `sum` on 12 to 20 workers in up to five racks (seeds 880100 to 880114, 321 faults) passed, as did one run each of the three scenes that were not drawn.
- The new scenes passed: `parity` 22 times, on all five frameworks (P82), `refusal` 17 times (P88), `falling_rate` 8 times (P80), and `pickles` twice (P103). Each catches its plant.
  A first form of `refusal` also expected Trainer's `fsdp=` to be refused. On a CPU that job trained, apparently unsharded, so the form was left out, and the refusal of sharding is unchecked.
- Seven jobs without faults, of odd shapes and widths, held every value to P23, and resumed from an exact checkpoint with the same bits.
- The 61 Python tests that are expected to fail, which have the requests and faults behind the known issues, all still fail. The Rust ones were not run.
- Of the ring's 32 reproducers, 28 say OK. `restart_as_the_job_ends` and `stale_gradient_has_counted` say BAD as written, as before. `heal_floods_etcd` says BAD with its 256 workers on three busy cores, where it asks for
  six, and was not run again. `overflow_wedges_for_good` failed in its own control beside it, and said OK alone.

No record had a wrong sum, gradient or answer, or a lost save. **Four runs failed**, all aloud:

| run | what happened | what it is |
|---|---|---|
| `training` 675507102 | An epoch's last step had 1 sample, where a full one has 30. That sample's readers were skipped six times in a row, so it was on trial, and was not postponed. Every sample counted once. | P78, as worded. The data guide admits such steps. Four more runs of the seed did not meet it. |
| `talk` 675507175 | A save went on in a view of one, without a worker that was cut off. That one member was killed, and the job never went on. | P4, P37. The known issue of answers that die with a short view, at the default `min_workers`. |
| `talk` 675507159 | A firewall had one worker evicted at step 100. The other two were killed after step 105, and the job never went on. | P37, by X5. `talk` has no rule that files it so. |
| `saves` 675507127 | The disk was full for one process of a replica, and the replica exited. The others went on. | As the guide says. The checker knows the first process's words, and not the second's. |

Three more jobs ended aloud, as X5 and X6 allow. The known issues that showed were those of the last check: workers that come back too late, own files, streams, and the last epoch of Lightning and Trainer.

### New findings

All came from reading the code. Each was shown at least three times with workers and store as separate processes, and passes without its trigger. No known issue lists any. The campaign's scripts have none of these habits, so it is blind to them.

| | what happens | promises |
|--:|---|---|
| 1 | A NumPy restart that calls `catch_up()` before it loads its checkpoint keeps the checkpoint's old weights. Its gradients count, and it saves the result. Silent, or else it dies of "other bits". | P6, P7, P8, P34, P46 |
| 2 | After an interrupt in a copy of a list of arrays, `state_dict()` calls the half-loaded model an exact checkpoint. Silent. | P8, P31, P48 |
| 3 | After a gather that is refused as too large, every collective raises until the next step, the final save too. It takes no fault. | P53, P56 |
| 4 | A NumPy loop that changes its state above `allreduce`, and goes on after `StaleGradient`, makes that change twice after a restart. Silent. | P6, P46 |
| 5 | A restart's collective from lines that the set-up's log lacks is given the next answer of the same kind: step 0's, or another branch's. Silent, under PyTorch too. | P6, P52, P56 |
| 6 | A restart that is refused for a wrong width deletes the residual, which is then written off aloud. | P25, P94 |
| 7 | A skipped worker that is far behind, and saves on a signal or by its clock, replaces a later save, if the others have closed or are no more than the late. Silent. | P8, P56 |
| 8 | A NumPy worker that replays a rollback to the best weights reads what has been saved there since, and replays on top of it, unless the ring's state comes from the same file. Silent. | P6, P8, P34 |

### Verdicts

They rest on these runs and findings, and on the known issues at 027e0ad. A promise that has no check of its own is judged by the checks that imply it.

**Kept (31):** P2, P3, P9 to P12, P14 to P18, P20 to P24, P26, P27, P29, P30, P39, P42, P44, P47, P49, P50, P54, P55, P68, P81, P95.

**Kept in the part that was exercised (27):** P19 (by P11 and P23), P32 (as many workers), P33 (loads in NumPy), P43 (`join`, and lost quorums), P58 (calls from the same lines), P61 to P63 (small models under `DataParallel`), P64 (one stray replica),
P67 and P69 (a few errors), P70 (resumes at the saved step), P72 (Ctrl-C in `backward()`), P73 (sockets and files), P75 (epochs' ends and restarts), P80 (four schedules), P82 (one small model, with accumulation, clipping and a scheduler),
P88 (options, callbacks and releases), P90 (kills and freezes), P93 (restarts and verdicts), P96 (`status`), P97 (forged records and drills), P99 to P102 (as before), P103 (strangers' pickles, and a copy under `DataParallel`).

Other testers' reports of the same day name P61 to P64, P69, P75, P82 and P93, in uses that these runs lack. Those were not repeated here, and count against these verdicts.

| broken (42) | by | seen here |
|---|---|---|
| P6, P7, P46, P52 | findings 1, 4, 5 and 8; untracked variables, and sums divided by `world_size` | yes |
| P8 | findings 1, 2, 7 and 8; a restart that deletes saves; a script's own files | yes |
| P31, P48 | finding 2 | yes |
| P34 | findings 1 and 8 | yes |
| P53, P56 | findings 3, 5 and 7; a call that is taken for the repeat of an interrupted one | yes |
| P25, P94 | finding 6 | yes |
| P59, P60, P87, P91 | a script's own files and exports; a replaced run that cannot reach the store | exits with 70; the rest by their tests |
| P1, P13, P41 | two runs at once after the store forgets | by their test |
| P4, P35, P37 | jobs that end after the store forgets, or with the last holder of a step or an answer | yes |
| P36, P65, P66, P83, P85 | workers that come back at the end, or with a later epoch's copy; clones; exports that are left to rank 0 | the first; the rest by their tests |
| P38 | a member that cannot be heard may evict healthy ones | no |
| P40, P57 | as worded, and on purpose: the lease, and an idle rank 0 that leads | no |
| P71 | an epoch counter of the script's own, a save after a `break`, a warm start | by their tests |
| P74, P76, P77, P79 | streams and samplers of a script's own | yes |
| P78 | the step of one sample, above | yes |
| P84, P86 | the last epoch under Lightning and Trainer; a validation under Accelerate and Fabric | the first; the second by its tests |
| P89, P92 | what a replica's script reads from `RANK` | by their tests |
| P5, P98 | the recognizer's loss, which the documents admit | not run |

**Not exercised (3):** P28, P45, P51.

Nothing here tested a power cut, a real NFS, cuts under PyTorch, `ddp_hook`, a GPU, or random faults in a ring of over 20. The older plants were not run again. No rule of the earlier checkers changed.

## 2027-01-06, at f6b4c02

A short repeat, on the day's fixes: 51 runs, 1,044 faults and 6,591 steps in 12 minutes, with ten jobs on five busy cores. Seeds were 93619088 to 93619139.
`saves` 93619136 was stopped when time ran out, and has no verdict.

| kind | runs | faults | also |
|---|--:|--:|---|
| `sum` | 6 | 102 | |
| `talk` | 5 | 135 | 6,744 answers; 100 saves |
| `training` | 12 | 362 | |
| `saves` | 17 | 382 | 237 just before a call on the disk, with 16 deaths of all and 16 requeues; 1,028 checkpoints read |
| `scenes` | 11 | 63 | |

No record had a wrong sum, gradient or answer, or a lost save. **One run failed**, aloud, and was not repeated:

| run | what happened | what it is |
|---|---|---|
| `talk` 93619105 | At `min_workers=1`, a firewall had one worker evicted after step 127. The view of one that followed was killed 0.6 s later, with no step or answer on its record. All but the evicted worker restarted, and the job never went on. | P4, P37, by X5: that worker cannot rule out a later step. The known issues name this only where a collective or a save has gone on. |

One more job ended aloud, as X6 allows. The known issues that showed were workers that come back too late (20 runs), own files (4), and Trainer's last epoch (1).
The scripts of the last section's eight findings were run once each, and all say OK. For finding 5, that is because the restart now raises `CallMismatch`.

### Verdicts that change

They rest on these runs, those scripts, and a reading of the known issues at f6b4c02. The tests that are expected to fail were not run.

| promises | were | are | why |
|---|---|---|---|
| P25, P31, P48 | broken | kept | findings 2 and 6 are fixed |
| P53 | broken | kept in the part that was exercised | findings 3, 5 and 7 are fixed. A call that is taken for a repeat counts against P56. |
| P61 | kept in part | broken | a void step wipes what one of two optimizers had accumulated |
| P69 | kept in part | broken | a buffer that is not persistent, and changes its shape, is neither copied nor refused |

These stay broken, though their findings are fixed:

- P6, P7, P46, P52: untracked variables, and sums divided by `world_size`.
- P8: a restart that deletes saves, a script's own files, and a run that goes back to an older checkpoint.
- P34: after a dry run, one gradient of a worker with an older checkpoint counts.
- P56: a call that is taken for the repeat of an interrupted one.
- P78: the step of 9 samples is fixed, but one with a sample on trial may still be too small.
- P94: a restart may enter its script's next job, if both have one name.

All other verdicts stand: 34 are kept, 26 kept in part, 40 broken and 3 not exercised. Most of the day's fixes are for habits that the campaign's scripts lack, so these runs say little about them.
The plants were not run, and no rule of a checker changed. What the last check did not cover, this one did not either.

## 2027-01-06, at 7b28d76

220 runs, 4,611 faults and 33,813 steps in 38 minutes, with nine jobs on five busy cores. Seeds were drawn from 80305571 on, before the kind `again` was added, which changes what a seed draws.

| kind | runs | faults | also |
|---|--:|--:|---|
| `sum` | 24 | 465 | |
| `talk` | 24 | 550 | 37,938 answers, of which 278 were large; 536 saves |
| `training` | 50 | 1,800 | |
| `saves` | 73 | 1,693 | 1,272 just before a call on the disk, with 108 deaths of all and 40 requeues; 5,332 checkpoints read |
| `scenes` | 49 | 103 | and one run each of `drill`, `garbage`, `stray_replica` and `whole_restart`, which passed |

None of these had a wrong sum, gradient or answer, or a lost save. **Three runs failed**, all aloud:

| run | what happened | what it is |
|---|---|---|
| `sum` 80305745 | A worker whose `join` had been interrupted and repeated was killed with a good disk. Its restart, whose `join` was interrupted too, had its residual written off. | **P25. New, and its cause is not known.** Some 750 restarts, with 800 interrupted joins, did not repeat it. By reading, a `Residual` that sealed nothing removes its files when it is dropped, and the next `join` may have them in use by then. |
| `talk` 80305690 | At `min_workers=1`, a firewall had one of two workers evicted. The other answered a collective alone and was killed, and the job never went on. | P4, P37. The known issue of answers that die with a short view. |
| `training` 80305650 | The job stopped below `min_workers`. | The checker's fault: it gives a rank 30 lives, and two ranks had used them. Before that, one worker raised `StepAborted` while a rank that the ring needed was killed seven times in one step. |

Two more jobs ended aloud, as X6 allows. The known issues that showed were workers that come back too late, own files (6 runs), streams (4), and the last epoch of Lightning and Trainer (14).

Beside those:

- All 85 Python tests that are expected to fail, which have the requests and faults behind the known issues, still fail. The Rust ones were not run.
- Of 30 of the ring's reproducers, 28 say OK. `restart_as_the_job_ends` and `stale_gradient_has_counted` say BAD as written, as before. The two that need an idle machine were not run.
- One job each: a residual stayed at 1.3 sums under a steady gradient, and drained to zero (P28). A frozen worker replayed 120 steps with `history=150`, and raised `TooFarBehind` without it (P51).
  With 25e6 values a process grew by 3.12 gradients, its own overhead included, and by 3.46 at a kill (P45).

### A new load, and its findings

`again` is a NumPy loop that goes back to the collectives at its top whenever a step raises, under faults that last until steps abort. No earlier load did that.
**Of its first 15 runs 10 failed, three of them with a wrong answer.** Of six more that had only cuts, five failed, four with a wrong answer. When the loop calls only the step again, all 30 runs passed.

Each finding was then shown at least three times with workers and store as separate processes, and passes without its trigger. No known issue lists any.

| | what happens | promises |
|--:|---|---|
| 1 | After `StepAborted`, a repeated `max`, or any repeat past 16 MB of answers, has another answer than those got who saw no abort. Silent: weights differ at exit 0. | P6, P52, P53 |
| 2 | After an interrupt of a step that has committed, a collective goes into the next step's call. Silent, and wrong on all. | P6, P53, P56 |
| 3 | After `StepAborted`, a save, a barrier or a `max` raises `CallMismatch` on all survivors, if there are three or more. So a handler cannot save, under PyTorch too, and the model is lost. A restart's repeat of any call raises too. | P36, P37, P56 |
| 4 | If it is `catch_up()` that raises, the repeat of a `mean` is made anew, and has another answer. Silent. | P6, P53 |
| 5 | Found on the fix of 2: `begin_step()` still marks the next step's top. A restart is given another call's answer in silence, or can never return. | P6, P37, P53, P56 |

At 0e27e85, which has fixes for 1 to 4, the scripts of 1 to 3 say OK, and 40 runs of `again` (659 faults, 1,435 retries) had no wrong answer in a step. Five failed aloud, one by finding 5.
In the other four a worker that went back to its collectives after Ctrl-C raised. Most seem to be of an interrupt that comes before the call has counted its try, so that the repeat is made anew. That was not traced, and a `mean` would then differ in silence.

### Verdicts

They are of 7b28d76, without those fixes. A promise that has no check of its own is judged by the checks that imply it.

**Kept, by these runs (34):** P2, P3, P9 to P12, P14 to P18, P20 to P24, P26 to P31, P39, P42, P44, P47, P49 to P51, P54, P55, P68, P81, P95.

**Kept in the part that these runs exercised (27):** P19 (by P11 and P23), P32 (as many workers), P33 (loads in NumPy), P43 (`join`, and lost quorums), P45 (no snapshot or holdback), P48 (a half-loaded model; no damaged chunk), P58 (calls from the same lines),
P62 to P64 (small models, and one stray replica), P67 (one error), P70 (resumes at the saved step), P72 (Ctrl-C in `backward()`), P73 (sockets and files), P75 (epochs' ends and restarts), P80 (some schedules), P82 (one small model),
P88 (options, callbacks and releases), P90 (kills and freezes), P93 (restarts and verdicts), P96 (`status`), P97 (forged records and drills), P99 to P103 (as before).

Other testers' reports of the same day name P43, P48, P64, P82 and P96, in uses that these runs lack. Those were not repeated here, and count against these verdicts.

| broken (42) | by | rests on |
|---|---|---|
| P6, P52, P53, P56 | findings 1 to 5; untracked variables; a call that is taken for the repeat of an interrupted one | these runs, and known issues' tests |
| P4, P35, P37 | findings 3 and 5; jobs that end after the store forgets, or with the last holder of an answer | these runs |
| P25 | the write-off above | one run |
| P36, P60, P65, P83 | finding 3; workers that come back at the end; jobs with files of their own that exit 70 | these runs |
| P74, P84 | streams and samplers of a script's own; the last epoch under Lightning and Trainer | these runs |
| P8, P59, P87, P91 | a restart that deletes saves; a script's own files and exports; a replaced run that cannot reach the store | known issues' tests |
| P1, P13, P41 | two runs at once after the store forgets | a known issue's test |
| P7, P46, P66, P85 | untracked variables, clones, and a later epoch's copy | known issues' tests |
| P34, P71 | older checkpoints after a dry run; a save after a `break`; a warm start | known issues' tests |
| P61, P69 | a void step with two optimizers; a buffer that is not persistent | known issues' tests |
| P76, P77, P79, P86 | streams, and `lost`; a validation under Accelerate and Fabric | known issues' tests |
| P89, P92, P94 | what a replica's script reads from `RANK`; a restart that enters the next job | known issues' tests |
| P38 | a member that cannot be heard may evict healthy ones | a known issue, whose test was not run |
| P40, P57, P78 | as worded: the lease, an idle rank 0 that leads, and a small step with a sample on trial | the documents; no run met them |
| P5, P98 | the recognizer's loss | the documents; not exercised |

Nothing here tested a power cut, a real NFS, cuts under PyTorch, `ddp_hook`, a GPU, or a ring of over 18. The plants were not run, and `again` has none. No rule of the earlier checkers changed.

Two of the failures above were traced afterwards: [the four runs of `again`](archive/bugs/an-early-interrupt-makes-a-loops-collectives-anew.md), which are fixed in part, and [a cause of such a write-off](archive/bugs/an-interrupted-join-deletes-the-next-ones-residual.md), which is fixed.

## 2027-01-06, the first PyTorch checker, unchanged, at 7e1c683

The checker from which `tests/promises/training` descends was run as it was first written, and failed 70 of 154 runs. Their records were judged again, to their ends, with its first three rules below corrected.
No job was run for this. A run may be in two rows.

| runs | it said | what the record shows | |
|--:|---|---|---|
| 38 | `gradient`, `samples` | All accumulate. It gave no weight to a worker with any repeat in its step, but "their gradient is taken back, so the step is DDP's" ([data](../docs/data.md)). | right |
| 22 | `weights` | A step with no members, in which "the weights and the optimizer's state stay as they are" ([PyTorch](../docs/pytorch.md)). It made an update. | right |
| 9 | `resume` | "A checkpoint from an epoch's last step resumes at that epoch's end" (data). It expected the next epoch. | right |
| 2 | `raised`, `agreement` | A reader died between a validation and its sum. "Uncaught, that ends the job, which resumes from its checkpoint" (data). It did, and all agreed on the new set-up's broadcast, which the checker compared with the old one's. | right |
| 1 | `raised` | A stalled leader that goes to replace a later leader's file "raises `ringsum.Error`" ([collectives](../docs/collectives.md)). | right |
| 2 | `raised` | Rank 0 died in the set-up before its broadcast, and its restart raised `JoinError`. Both jobs then finished. | known issue |

With those rules 65 runs pass, and the other five fail only by the errors of the last three rows. Over 6,298 steps the weights have plain PyTorch's bits, and at 32 bits no gradient is off by more than 5e-7.
Two rules were made stricter for this: a refused step excuses only the samples that were offered in it, and a share for each worker that offered none, and the buffers of a step that was repeated after Ctrl-C are worked out too.
No other sample is missing beyond `lost`. Two streams that resumed on other workers repeated some, within `lost`, which is a known issue. In the 14 runs at 2 bits the gradients were only compared by direction, with no limit.

**One new bug showed, which neither checker looks for.** With a sampler of the script's own, a worker whose task has no batch left is a member of weight 0, to say so. If all of a step's members are such, `last_step.members` is not empty,
and the optimizer applies its momentum and decay to a gradient of zero, alike on all. That is the rest of [an announced restart's bug](archive/bugs/an-announced-restart-moves-the-weights.md). It happened once in each of four runs,
near an epoch's end: 4410806 and 4411004 after faults, 4410807 after a refused step, and 4411006 after a resume on fewer workers. Those seeds were not run again.

## 2027-01-06, at db0b7c6

The round's final code: 259 runs, 5,100 faults and 60,419 steps, begun within 12 minutes, with 18 jobs on 12 busy cores. Seeds were drawn from 932611081 on.

| kind | runs | faults | also |
|---|--:|--:|---|
| `sum` | 26 | 628 | |
| `talk` | 26 | 651 | 114,562 answers, of which 1,249 were large; 1,310 saves |
| `again` | 26 | 484 | 1,087 retries; 68,628 answers; 1,883 saves |
| `training` | 51 | 698 | |
| `saves` | 78 | 1,595 | 1,390 just before a call on the disk, with 78 deaths of all and 74 requeues; 5,950 checkpoints read |
| `scenes` | 52 | 1,044 | |

No step, gradient or collective was given wrongly, and no save was lost. **Three runs failed:**

| run | what happened | what it is |
|---|---|---|
| `again` 932611127 | A save went on without a worker that was cut off. Both members were then killed, and the job never went on. The save is there. | P4, P37. The known issue of answers that die with a short view. |
| `sum` 932611242 | A restart's first `load_state_dict`, after a `catch_up()`, called the state's methods. That is meant, since it fetches the job's model again, but it is not among the four calls that may. No harm was seen. | **P49. New.** |
| `sum` 932611262 | A worker missed the step after a load. Its `catch_up()` read that step into the sums, dropped it for a copy, and yielded nothing. So the last step's sums changed in silence, though the script had begun no step. | **P17. New.** |

Each new one was then shown three times with separate processes, and passed three times without its trigger. The code behind both was there at 7b28d76. The first led to a third, also shown three times:
if Ctrl-C strikes in such a load, its repeat is taken for a real one, and that worker raises "other bits" and is evicted (**P16**).
Since this check, [P17's](archive/bugs/a-dropped-step-overwrites-the-sums.md) and [P16's](archive/bugs/a-repeated-load-passes-for-a-rollback.md) have been fixed, with [another of P16](archive/bugs/an-interrupt-drops-a-step-and-fetches-no-copy.md). [P49's](archive/bugs/a-restarts-load-calls-the-states-methods.md) stays, and the documents now say so.

Three more jobs ended aloud, as X6 allows. The known issues that showed were workers that come back too late, own files (8 runs), streams (3), the last epoch of Lightning and Trainer (10), and a validation under Accelerate (1).

### Verdicts that change

They are against those of 7b28d76, and rest on these runs and a reading of the known issues. Every test that is expected to fail still failed in the full CI at 327e287, and none was run here.

| promises | were | are | why |
|---|---|---|---|
| P25 | broken | kept | a cause of that write-off is fixed, though not proven to be that run's, and it held here |
| P16, P17, P49 | kept | broken | the three findings above |
| P43 | kept in part | broken | `join` blames the workers for an etcd that is over its quota |
| P64 | kept in part | broken | a buffer that is not persistent and changes its shape may differ, and nothing raises |
| P75 | kept in part | broken | with `sampler.seed += 1`, a restart has another order than the job |

The last three were wrong at 7b28d76 too. The findings of that check are fixed but for what the known issues list, and each of its other 41 broken promises is still broken, by a known issue or as worded.

**In all, 32 are kept, 24 kept in part and 47 broken.** None is left as not exercised, but P28, P45 and P51 rest on the last check's single jobs, and P5 and P98 are broken by the documents alone.
The plants and reproducers were not run, and no rule of a checker changed. What the last check did not cover, this one did not either.

## 2027-01-07, at d4c1f8f

200 runs, 3,622 faults and 39,893 steps, begun within 22 minutes, with eight jobs on five busy cores. Seeds were drawn from 731025587 on.

| kind | runs | faults | also |
|---|--:|--:|---|
| `sum` | 20 | 447 | |
| `talk` | 20 | 487 | 56,505 answers, of which 250 were large; 816 saves |
| `again` | 20 | 324 | 750 retries; 35,008 answers; 1,029 saves |
| `training` | 40 | 659 | |
| `saves` | 60 | 1,249 | 1,064 just before a call on the disk, with 96 deaths of all and 24 requeues; 4,245 checkpoints read |
| `scenes` | 40 | 456 | |

No step, gradient or collective was given wrongly, and no save was lost. **Four runs failed, none for a new cause:**

| run | what happened | what it is |
|---|---|---|
| `again` 731025595 | A save went on without a silent worker, in a view of one. Its member was killed, and the job never went on. The save is there. | P4, P37. The known issue of answers that die with a short view. |
| `sum` 731025628 | A ring of two evicted the third worker, and both its members were killed within half a second. The job never went on. | P4, P37, by X5: that worker cannot rule out a later step. |
| `sum` 731025768 | A restart's first load called the state's methods. | P49, as in the last check. |
| `sum` 731025783 | The sums changed in the `catch_up()` of a worker that was late for a load. | P17, as in the last check. |

Four more jobs ended aloud, as X5 and X6 allow. The known issues that showed were workers that come back too late, own files (9 runs), streams (2), the last epoch of Lightning and Trainer (11), and newcomers that replace a forgotten run (1).

### Findings from reading

The campaign's scripts lack these habits. Each was shown at least twice with workers and store as separate processes, passes without its trigger, and has a test that is expected to fail.

| what happens | fault | promises |
|---|---|---|
| [A restart deletes the saves of a job that is named by `job=`](archive/bugs/a-restart-cannot-find-a-job-named-in-the-script.md), and all exit 0. | a kill | P8, P59 |
| [A save's `remove` deletes the files that it has just written](archive/bugs/a-save-removes-its-own-files.md). | none | P8, P59 |
| [A collective after `catch_up()` is mixed with the one after the step](archive/bugs/a-mean-after-catch-up-takes-anothers-place.md), in silence. | a pause | P6, P52, P56 |
| [`leave()` and an error pass for a finish](archive/bugs/a-leave-passes-for-a-finish.md), so a launch that does not resume overwrites the checkpoint. | a preemption | P8 |
| [A streaming script with no `Collectives` raises at its own checkpoint](archive/bugs/a-streaming-scripts-set-up-never-ends.md). | none | P40, P43 |
| [In a job with no `Collectives`, a restart may delete nothing](archive/bugs/a-job-with-no-collectives-passes-for-ended.md), and so never returns. | a kill | P36 |
| [A restart raises `CallMismatch` after `StaleGradient`](archive/bugs/a-stale-restart-repeats-its-collectives.md). | a kill | P36, P37 |
| [A saved link is put where the last one's target was](archive/bugs/a-saved-link-follows-a-dead-one.md). | none | P8 |
| [A slow save raises if the timeout is infinite](archive/bugs/a-slow-save-overflows-with-no-timeout.md). | none | P43 |

### Verdicts

**None changes: 32 are kept, 24 kept in part and 47 broken.** Each promise above was broken already. These had no check of their own here, and rest on the checks that imply them, on earlier ones, or on the known issues:
P2 to P5, P7, P15, P19, P28, P34, P45, P48, P51, P52, P63, P64, P69, P70, P72, P75, P77, P79, P80, P85, P89, P92, P95 and P98.

The plants, the reproducers and the earlier tests that are expected to fail were not run, and no rule of a checker changed. What the last check did not cover, this one did not either.

## 2027-01-07, at 7244c36

After the round's last fixes: 223 runs, 4,186 faults and 47,475 steps, begun within nine minutes, with 22 jobs on 16 busy cores. Seeds were drawn from 854770812 on.

| kind | runs | faults | also |
|---|--:|--:|---|
| `sum` | 22 | 498 | |
| `talk` | 23 | 577 | 71,752 answers, of which 355 were large; 1,015 saves |
| `again` | 22 | 425 | 1,061 retries; 65,148 answers; 1,744 saves |
| `training` | 44 | 546 | |
| `saves` | 68 | 1,439 | 1,256 just before a call on the disk, with 100 deaths of all and 44 requeues; 4,741 checkpoints read |
| `scenes` | 44 | 701 | |

No step, gradient or collective was given wrongly, and no save was lost. **Four runs failed, two of them with a new finding:**

| run | what happened | what it is |
|---|---|---|
| `talk` 854770883 | A save went on without a worker that was cut off, in a view of one. Its member was killed, and the job never went on. The save is there. | P4, P37. The known issue of answers that die with a short view. |
| `sum` 854770977 | One of five workers was frozen and evicted, and the other four left or closed. The fifth woke, and raised that the job had finished. All were restarted, and began a new job at step 0. The checker took the two jobs for one, and reported P9, P40 and P46. | P36, and P8's known issue that a run which exits 0 has finished, so that the next need not resume. Checked apart, the jobs' 567 and 236 steps show only that worker's error. |
| `sum` 854771011 and 854771017 | Three restarts came to a rollback before their first gradient. That load was ignored, called the state's methods, and listed no write-off, though the others listed one. All had the same weights. | P49, as before. **P33. [New](archive/bugs/a-restarts-rollback-lists-no-write-off.md), and open.** The code was there at d4c1f8f. |

The new finding's test failed at its last line in 80 of 80 runs on four busy cores, and passes without its trigger.

One more job ended aloud, as X6 allows. The known issues that showed were workers that come back too late, own files (3 runs), streams (4), the last epoch of Lightning and Trainer (8), and a validation under Fabric (1).

### Verdicts that change

They are against those of d4c1f8f, and rest on these runs and a reading of the known issues.

| promises | were | are | why |
|---|---|---|---|
| P16, P17 | broken | kept | their three findings are fixed, those tests pass, and both held here. The known issues of interrupted collectives count against P53 and P56, as before. |
| P33 | kept in part | broken | the finding above |
| P93 | kept in part | broken | a new known issue: after a warning ends a worker's shell, a helper that never ends keeps `ringsum run` from restarting that worker. No run met it. |

Of the last check's nine findings from reading, six are fixed, two are fixed in part and one is open. Each of their promises is still broken by a known issue, or as worded.

**In all, 34 are kept, 22 kept in part and 47 broken.** These had no check of their own here, and rest on the checks that imply them, on earlier ones, or on the known issues:
P2 to P5, P7, P19, P28, P34, P45, P48, P51, P52, P56, P70, P72, P75, P77, P79, P85, P89, P92, P98 and P101.

Most of the fixes since d4c1f8f are for habits that the campaign's scripts lack, so these runs say little about them. Of the earlier tests that are expected to fail, four were run, and still fail: those of the two known issues
in the table of runs, and two of interrupted collectives. The plants and the reproducers were not run, and no rule of a checker changed.
Nothing here tested a power cut, a real NFS, cuts under PyTorch, `ddp_hook`, a GPU, a large ring, accuracy or memory.

## 2027-01-07, the campaigns

| what | at | result |
|---|---|---|
| the reproducers | 0e806b9 | 152 of 158 say OK. The same six say BAD as written, for the reasons in their bugs' files. |
| the plants of `make faults` | 7244c36 | All were caught. |
| its labs, on 12 shared cores where they ask for 16 | 7244c36 | Stopped after 19 of 24. Two found [a missing write-off](archive/bugs/a-last-commit-leaves-a-residual-unannounced.md). Three had four late recoveries, at load averages of up to 260, which were not traced. |
| its labs again, with that fix, the same seeds and 32 cores | 37393a0 | 1,008 faults, and no wrong answer. **One lab failed**, by [a late recovery](archive/bugs/an-interrupted-leave-repeats-the-flush.md). |

`make rehearsal` was not run on this code.

## 2027-01-08, all but `Job`, after the redesign

The checks now hold collectives, saves, `DataParallel` and the frameworks to lockstep. The kind `again`, a leader's own `torch.save`, and the scenes of a falling rate,
a lost quorum and a restart at the end went with their mechanisms. Runs shared 4 cores, about three to a core. The last were at 974c8d95, so later commits are unchecked.

**No run had a wrong sum, gradient or collective. Five bugs were found, and each is fixed with a test.** All 42 plants are caught. One escaped until its workers' shares were made uneven.

| kind | runs | faults | failed | met a known limit |
|---|--:|--:|--:|--:|
| `saves` | 39 | 499 | 7 | 0 |
| `scenes` | 53 | 1,051 | 7 | 0 |
| `sum` | 29 | 622 | 3 | 4 |
| `talk` | 23 | 384 | 0 | 0 |
| `training` | 20 | 699 | 4 | 4 |

That leaves out the runs of `training` that the second bug stopped at once.

| promise | run | bug |
|---|---|---|
| P8, P87 | `saves` 595757385, 595757388 | A job's default name holds `MASTER_ADDR`, `MASTER_PORT` or Slurm's step, so a requeue could begin another job. The old run woke, saved, and removed a newer checkpoint. The store now counts each allocation's requeues, and a save asks. The old run's steps do not stop, and one that joins after its successor is not fenced until that saves. |
| P36 | every `training` | `RINGSUM_PATIENCE` stopped `init_process_group("ringsum")`. |
| P84 | `saves` 660067116 | With `resume_in_epoch`, after a resume from an epoch's last batch, Lightning's next resume began its epoch again. This fix has had only its own test. |
| P83 | `saves` 595757389 | A death inside Trainer's save came out as `SaveFailed`, which a script may catch. |
| P94 | `launcher_restarts` | Each `ringsum run` left its coordinator's seal in shared memory. |

**Still broken, aloud:**

- **P72.** A `Loader`'s short step cannot be repeated after Ctrl-C (`training` 168316533). A script that repeats a step although `model.step` has moved, as the last release's guide let it, gets a step ahead.
  In 168316543 the others waited in a collective, and nobody had raised after 75 s.
- **P37 (X5, X6).** Jobs were lost to an old store beside other faults. In `sum` 168316540, with `min_workers=1`, a leaver evicted all the rest in a blackout, and exited.
  They raised `RingDead`, and their restarts began a new run. In 689388601 all five members were killed while the sixth was evicted, with the same end.
  The checker does not tell two runs apart, and so reports both as breaches of P9.
- **P74 (X17).** Shards of one's own miss or repeat samples on another number of workers.

The other failures were the checks' own: a record that was not read, a `Job`'s pickles of its own batches, Fabric's `model.step`, the statistics of repeats,
SpeechBrain's count of steps within an epoch, and two runs whose files changed under them.

## 2027-01-08, `Job` and its checkpoints

Someone who did not write `Job` listed its promises as [J1 to J16](promises.md#job-and-its-checkpoints), and wrote the kind `job`. `make job-promises` runs it.
Each update and task puts a hash of its inputs, and of the last such hash, in the state. So the records form a tree, with a branch for each run that was lost, and each checkpoint names its place in it.
One process replays the whole tree with plain PyTorch. It holds each sum against its own, within 2e-5 of the terms' size, and then goes on with the workers' bits. All else must match to the bit.
At 16x it adds up what was left out of the sums, and holds that against the workers' residuals. After each burst of one to five faults, the job must get five steps further than it has ever been.

All 21 planted bugs are caught, at least one for each promise. Two escaped at first: one was never reached, and the check of pauses took a later run's checkpoint for the paused run's.

| campaigns | runs | faults | runs that failed |
|---|--:|--:|---|
| before the last fix | 224 | 8,117 | 4 by the three bugs below, and 25 by the checker's own rules |
| after it, at cbfec4cd | 152 | 5,345 | 4 by the checker's rules. Their records pass under the mended rules, with no new run. |
| with those rules and fresh seeds, at 3ee954f1 | 144 | 5,620 | none |
| the same with a state of 72 MB, which is hashed in the background | 6 | 164 | none |

**J1 to J16 and P3 held in the last campaign.** Its 144 runs made 40,131 steps, 3,029 evaluations, 9,794 checkpoints and 394 resumes at another size. 22 were on S3, and 49 at 16x.
399 faults caught a worker in a write to the storage, and 226 in a score.

The machine was shared, with load averages of 50 to 320 on 32 cores.

### Bugs

| promise | seed | what happened | the fix |
|---|---|---|---|
| J8, J11 | 589592795 | **Two confirmed checkpoints were lost**, and no later save could succeed. One of two workers had a mount that only seemed to take writes. The other said that it did not see the files, and one answer was enough. | Two must answer, unless every other mount has failed outright. |
| J6 | 29167665 | **An evaluation's totals were wrong.** A worker with a flipped bit was named and took a copy, and then offered the scores that it had made before. | A copy makes it forget them. |
| J15 | 589592791, 589592817 | A worker that had had SIGTERM withheld its reports of a bad batch, failed on that batch six times, and left with exit code 1, blaming its machine. | Only a report that a round has carried counts. |

Each has a test that failed before its fix.

### Rules of the checker that changed

| runs | what failed | why the rule was wrong |
|--:|---|---|
| 8 | A twin's old process, a second launch, or a job that had lost its folder raised. | The documents say so. Each error is now allowed only after its own fault. |
| 4 | A GAN's turns had different batches in a step, or a step had only one turn. | **Here the guide was changed to fit the code.** It said only that the optimizers take turns on the same batches. After a fault between the turns, the later one comes in a later step. The rule is now each batch once in each turn, and in order. |
| 6 | A ring waited for 120 s, or its joiners gave up, after the coordinator restarted while half of the members died. | A store that forgets then needs a resume, which comes after `quorum_timeout`, 600 s by default. The script now sets 75 s, and the resume is required. The first five runs did not record whether the store came back empty. It has in every such run since. |
| 5 | A launch failed while its storage was sick, or one of its two workers had no mount. | Each launch checks the storage. That is allowed only then, and before its first step. |
| 2 | A frozen job woke after another had trained past its end, and returned that one's last checkpoint. | That is the job's last checkpoint. |
| 3 | A ring seemed stuck. | The wall clock had jumped by 37 s in every process. |
| 1 | A bit was flipped just as one of three workers left, and the other two raised. | With no majority, the guide promises `JobError`. |

### Not shown

- Conservation is not checked over a span with an announced write-off, which is about 2% of them, or across a resume.
- From reading, and met by no run: a launch trusts the longest log that any worker sees, and one worker's claim if no other answers. With a mount that only seems to take writes, that could give a run which cannot save, and fails when its save is overdue.
- A hung, full, read-only or failing mount is played by a hook in the worker. An empty or old one is a real bind mount.
- No run had a power cut, a real NFS, etcd, a GPU, float16's overflows, a rollback, `accept`, `start_from`, an unreadable shard, or more than eight workers.

## 2027-01-08, `Job` on replicas, and its orders

Someone who wrote none of the code listed the new promises as [J17 to J22](promises.md#job-and-its-checkpoints). The checker now gives `ringsum save` and `ringsum pause` among its faults, and after half of their answers kills every worker.
Each batch says which state its reader saw, and each run ends with `ringsum report`. Its script has a dataset of its own class, keeps its own names for parts of the state, and declares a placeholder when it resumes.

All 21 earlier plants are caught, and so are 8 new ones. Two of those escaped until their runs reached them: no process had borrowed a batch, and the only order came while the oldest checkpoint was a right answer.

### Bugs

None was found by a campaign. Each came from reading, and has a test.

| promise | the script | what happened | the fix |
|---|---|---|---|
| J6, J22 | A score swaps an average in for the weights and back, under `fully_shard`. | **The totals were wrong, by 7% in the trial, with exit code 0.** A process with no batch handed out shards that it had not swapped. | It is refused. A score compares up to 64 values of each shard at each gather. |
| J21 | A restart skips a normalizer that the state holds, and declares one placeholder for its mean and deviation. | **Both got the deviation**, in silence. | An object is the home of one part only. |
| J15, J21 | The same, with `None` as the placeholder. | The restart listed other origins than the job's, so a save took its state for wrong. By the code, it would leave with `JobError` at the third save. | A load adopts the parts that it has made. |
| J15, J20 | The dataset applies that normalizer. | The resume was refused as other data, with exit code 70. Items are read before the state is loaded. | Before a refusal they are read again. If the load has changed them, they are not compared. |
| J21 | `start_from`, into `dict.fromkeys(names, tensor)` | **Every key got the last value.** | As above. |
| J20 | A stream keeps its rank's part, under torchrun. | It was refused only once. A restart did not compare a stream's items, and torchrun restarts after code 70. | Only the restarts of `ringsum run` leave that out. |

### Scripts that were right

Each was held against one process at `bits=32`.

| scripts | what they went through |
|--:|---|
| 19: tied and shared weights, shards of unequal size and empty ones, BatchNorm, frozen and unused layers, both kinds of activation checkpointing, an LSTM, weight and spectral norms, three kinds of average, a sharded teacher, LayerDrop by step, weights of 0, an empty shard of a stream, one process out of memory, discards, and three more optimizers | two sharded replicas, two whole ones, one plain worker, one replica of three shards, and an export |
| 8 of those | the death of a sharded process, and its replica's copy |
| 6: Muon, bfloat16 gathers, no resharding, prefetching, an unused output, a gradient of the input | whole, and then sharded. Muon and bfloat16 were held only to 2e-2. |
| 1 | a rollback, and a resume on other shards |

### Open

- A batch that kills its worker takes those of the same step with it, if they stay together through four deaths. On two workers they always do: 3 good batches were named and dropped with `micro_batches=4`, and 1 on replicas of two. On three workers none was, in one run of each. The guide now says so.
- Under `fully_shard` on CPUs, `randn_like` in `update` gives another result than on a whole model. Every process has the same seed, and two shards got the same noise. A seed for each process would break draws that all must share. Since fixed: in `update` and tasks, a dispatch mode runs each random operator on whole tensors and keeps the shard, so the noise is a whole model's. It is only for CPUs, since PyTorch offsets each GPU's generator itself, and a compiled `update` runs eagerly under it.
- From reading: items whose seeded augmentation depends on the machine, as by an unsorted list of noise files, are refused as other data. So are labels that change on the disk, at the next restart. `accept=["data.sample"]` allows both.
- A sharded resume of a whole job's Adafactor fails aloud in `update`, and not by the refusal that names the cause.

### Campaigns

At 43d3e0b3, before the checker was extended, 21 runs had 551 faults, and 4 failed:

| run | what happened | what it is |
|---|---|---|
| `job_replicas` 207420223, 998795888 | A process died while its replica started, and a sibling raised Gloo's own error. | J15. Fixed by db980e73. |
| `job_replicas` 207420232 | A span was not conserved. | **The checker's rule was wrong, and has changed.** The span had a discard, which two workers logged and recorded. All three were replaced before its end, and the rule asked only the workers there. A write-off that any worker of the run has listed inside the span now counts. Nobody else has checked that change. |
| `job_replicas` 207420227 | The S3 server did not start. | The tester's copy of the tree lacked a script. This run tested nothing. |

The extended checker then ran with fresh seeds, on seven cores of a busy machine. No run was repeated.

| at | seeds from | plain runs | on replicas | faults | orders answered | failed |
|---|--:|--:|--:|--:|--:|--:|
| the checker's extension | 730915732 | 19 | 9 | 1,201 with the next | 78 with the next | 0 |
| afdc59d8 | 305577683 | 0 | 8 | | | 0 |
| 1f201c7b | 994920134 | 24 | 12 | 1,134 | 90 | 0 |
| 4ab75c2e | 736300804 | 10 | 3 | 441 | 40 | 1 |

**At 4ab75c2e, J1 to J15, J17 to J19 and P3 held. J16 is broken, and open.** In `job_replicas` 736300812 both of two workers were killed and replaced within two steps, and the log lacks steps 7 and 8.
Nobody was left with the first record. One restart had the second, but when every worker has a gap the scribe stays as it is, and that was the later restart. The state and the checkpoints were right.
By the code, plain workers can do the same. A fix would have the notes say whose gap is oldest.

Five later commits of the product were not checked. One of them changes what `Job` does after SIGTERM, and others how a ring changes.
No run had a GPU, NCCL, more than four replicas, etcd, a broken connection inside a replica, or a launch with other data.

## 2027-01-08, after the last fixes, at 6b702a75

Someone who wrote none of the code ran two campaigns of 240 s side by side, with seeds from 986665013 and 786424797. The verdicts are model-labelled.
`job` and `job_replicas` had 17 runs and 524 faults, and the other kinds 20 runs and 859 faults. Two more runs of `saves`, 786424812 and 786424815, were stopped for lack of time, and have no verdict.

**Four runs failed, and one of them had a wrong gradient in silence.** No checkpoint was lost. One other run met the known X17.

| run | promise | what happened |
|---|---|---|
| `job_replicas` 986665023 | J3 | **With `loss_scale=1024` on whole replicas, a replica's gradient counted 1,024 times** in 8 updates. They are exactly those in which its first process had no batch and another had. That process calls `begin(None)`, whose scale is 1, and `ReplicaExchange.begin` takes the first process's scale for all. It needs no fault: in one of three further runs, which had only requests to save and pause, an epoch's short last step did the same. |
| `talk` 786424816 | P32, reported as P9 | After a resume from an exact checkpoint, a step that was held up by cuts and made in a new ring had other compressed bits than before the restart. All four workers agreed each time, and the exact tensors were right. [The new ring had forgotten the holdback](archive/bugs/a-new-ring-forgot-the-holdback.md), which is fixed. |
| `training` 786424797 | P72 | Ctrl-C inside `backward()` ended the job aloud, where the guide says to repeat the passes. It seems to have struck the collective that shares the buffers, which the repeat then found closed. |
| `sum` 786424818 | P36 | A worker's `join` was interrupted twice, and the job was then bootstrapped anew. Its next `join` refused its overwritten state, and asked for a restart. The code means that, and the checker does not allow it. |

The first is fixed: the replica now takes the scale of a process that hands something in. `test_the_loss_scale_is_undone_though_a_replicas_first_process_has_no_batch` failed before that.
No campaign has run since. The other three are open.

### Reproducers of the core and the first week

16 of 18 end in OK. Those on several slow links and on stacked experts do not, as expected. The one on Slurm's warning was not run.

### Attacks on the fixes that nobody else had tried

| fix | runs | outcome |
|---|---|---|
| the proof of a death | 8, with several workers to a host, a firewall that also parts one host, frozen and dead workers, and a store that comes back empty | Held. No step had two results, and real deaths were buried. |
| the wait for the lease | 7 second launches behind a refusing firewall, with `RINGSUM_REPLACE_AFTER=28` | Held. They waited 29 s, or 6 s if a member had died on their host. The death of an evicted or replaced worker was no proof. |
| | 1 more, with a store that came back empty | Two runs stepped for 6 s, until the old one reached the store and ended aloud. That is the stated assumption. |
| a damaged table | 58 kinds and places of damage, under a live job | 32 were refused with the remedy, some after a panic's text, and 21 did no harm. **Five blocked the job.** Each had flipped bits in stored values after a clean stop. The coordinator served them, and the workers blamed "another version of ringsum". Wiping the disk mended the three on which it was tried. No sums differed. [Since fixed](a-ring-that-only-a-resume-mends.md#a-damaged-table). |
| a fixed port that leaves loopback | 6, with four spellings, late arrivals, restarts, and other ports closed | Held. |

## 2027-01-08, after the work on speed

Someone who wrote none of the code listed P104 to P113, J23 to J26, and [the promises that the documents have weakened](promises.md#what-the-work-on-speed-changed). The verdicts are model-labelled.
The old kinds hardly reached the new code: a step of 30 ms never slows a worker's pace, 7 of `job`'s 1,566 updates carried a batch, and no sum was large enough for a lane. So `job_sick`, `sum_sick` and `wide` are new.

Seeds were drawn from 236985618 at e8b09d51, and from 95683980 at 485e7eae. The two fixes below came during the first campaign, so its later runs had them. Runs shared 14 cores of a busy machine.

| kind | runs | faults | failed |
|---|--:|--:|--:|
| `job`, `job_replicas` | 12 | 246 | 1 |
| `job_sick` | 22 | 465 | 0 |
| `sum` | 2 | 45 | 1 |
| `sum_sick` | 7 | 135 | 0 |
| `wide` | 1 | 17 | 0 |
| `talk` | 5 | 108 | 0 |
| `training` | 6 | 321 | 0, and three met X17 |
| `saves` | 7 | 167 | 0 |
| `scenes` | 13 | 22 | 0 |

**No record had a wrong sum, gradient or update, and no checkpoint was lost.** In `job_sick`, 96 faults left a worker slow, 1,278 updates came from rings that mixed the codecs, and 751 spans were conserved.
`wide` had more than one connection to a peer in 23 of its 33 steps. The five seeds that had failed before each passed, in one run: `job_replicas` 986665023 and 736300812, `talk` 786424816, `training` 786424797 and `sum` 786424818.
A seed does not fix the timing, so their own tests are the better proof. Eight runs from 315701841 were stopped to free the machine, and have no verdict.

| run | what happened | what it is |
|---|---|---|
| `job_sick` 0, with `carry` and `spikes` set after reading the code | A spike of 1e5 that lasted 12 steps came back, halved, in each later step. The sums followed the guide's formula, but only a rise dropped a carried batch. | J24, and fixed with a test: a batch is also dropped if the mean is over 16 times its size. The step just after the spike still has its size. The rule looks at each tensor's first 1,024 values, and was not timed. |
| `job` 236985623 | `Job` refused `carry=True` with two micro-batches. | The checker's fault, since the guide asks for three. It now does too. Nobody else has checked that change. |
| `sum` 236985648 | A restarted worker listed no write-off for a rollback that came before its first gradient. | The checker's fault, and **not mended**. Such a load is ignored aloud, as `load_state_dict` says (P34). The worker took a copy, and had the others' model. Its log says "overrides the checkpoint". |

### Rules that the authors changed

| change | verdict, from reading |
|---|---|
| `sum` allows a `join` that refuses its overwritten state | Narrow: the record must show that the state was overwritten. |
| The lab's quorum excuses a skipped worker only if its call returned that step | Stricter. |
| `sum` gives small rings `straggler_wait=inf` | As strict, but it left `auto` unchecked there. `sum_sick` now has that. |
| The lab lets `auto` skip a slow worker more than twice | Looser, as P21 now is. |
| The simulator excuses a majority that restarts elsewhere | Looser, as P4 now is. The survivors must still refuse aloud. |

### Not shown

P104's waits, P105's rate, P106's naming, P111, P113, J25 and J26 have no check here. Nor has the bound on recovery under overload: a run only has to become whole again.
`job_sick` knows which workers were told to use the GPU's codec, and not how many blocks it did. No run had a real GPU, `ddp_hook` or more than 20 workers. Later commits are unchecked.

Three of the four new plants are caught. **`keeps_a_spike` has never been caught**, so J24 is not shown to notice a stale residual that comes back. It escaped twice: first the spike was too short to leave a residual, and then the run ended inside it. Its run is now longer, and has yet to finish. The older plants were not run.

## 2027-01-08, before the release

By someone who wrote none of the product. The verdicts are model-labelled. The README and the guides to guarantees, `Job`, checkpoints, late workers and failure detection were read against [the list](promises.md).
It still covers what they promise of results, durability and recovery, and only J3 has changed. Until the last campaigns, all runs shared eight cores of a machine whose load was in the hundreds.

### Campaigns

| at | kinds | seeds from | runs | faults | failed |
|---|---|--:|--:|--:|--:|
| bab0b91e | `job_sick`, all with `carry` | 902580347 | 3 | 26 | 0 |
| f16bd90c and the new saves | `job`, `job_replicas`, with 12 MB of state | 36594364 | 7 | 30 | 0 |
| 440791c6 | `job`, `job_replicas` | 75485470 | 18 | 500 | 0 |
| 0803bf0f | the same, with saves beside the work | 263670987 | 5 | 262 | 0 |
| 0803bf0f | `job`, with sick mounts under large, frequent saves | 710698554 | 2 | 101 | 0 |
| e1bbbaee | `job`, `job_replicas` | 360575242 | 44 | 1,400 | 0 |
| e1bbbaee | the same | 843696559 | 46 | 3,087 | 2 |
| e1bbbaee | the same | 642074156 | 9 | 553 | 0 |
| e792fa7f | the same, with BatchNorm | 476068438 | 4 | 348 | 0 |
| e1bbbaee | the eight other kinds | 499860828 | 25 | 611 | 2 |
| e792fa7f | `scenes`, `talk`, `saves` | 486666268 | 10 | 168 | 0 |

From 0803bf0f on, the code has that day's changes to `carry`, the round's bookkeeping, saves and the protocol. There `job` and `job_replicas` had **5,751 faults** in 110 runs, with 6,843 checkpoints and 302 resumes at another size.
Their runs lasted up to 480 s, in place of 90, so that less went on starting them. About 18 more were stopped early to change the code, and have no verdict.

**No record had a wrong sum, gradient or update, and no checkpoint was lost or unreadable.** These runs failed, and none was repeated:

| run | what happened | what it is |
|---|---|---|
| `job_replicas` 843696571, J11 | Two of three replicas died while the store came back empty. The job ended aloud after its `quorum_timeout` of 75 s, and resumed, but had not gained five steps within the checker's 120 s. | X6, a known issue. The checker's patience was left as it is. |
| `training` 499860850, P55 | One worker was frozen twice for 8 s, with under 0.1 s between. The job ended aloud after its patience of 15 s, and resumed rightly. That worker blamed the others, which had exited. | **New, and open, with no test.** The guide now says that such pauses can count as one. The checker does not excuse it, so it can recur. |
| `sum_sick` 499860843, P49 | An ignored load fetched the job's state. | The checker's fault: the guides have said so since 0.1.0, though P49's words do not. Only a load that may be ignored may now do that. With kills and frequent rollbacks, the old check failed at all three such loads, and the new one at none. |
| `job` 843696565, J15 | One worker was cut off and evicted, and then the other three were killed. It waited out `quorum_timeout`, and raised `StepAborted`, where the checker expects `RingDead`. Only then did the restarts resume, rightly. | **New, and open, with no test.** X5 says that such a ring is over, but not that this takes so long. It is a known issue. |

Runs also met the known L46 (P33), and a short step that cannot be repeated after Ctrl-C (P72). Every other promise that had a check held. These had none of their own: P2, P5, P7, P15, P19, P21, P22, P28, P32, P40, P45, P48, P51, P52, P54, P56 to P58, P63, P64, P67, P69, P70, P75, P77, P79, P80, P82, P85, P88, P89, P92 to P95, P97 to P113, J20 to J22, J25, J26.
Of the plants, those of `job`, `job_replicas`, `job_sick` and the forgeries of `sum` were run, and all are caught. The other kinds' were not run.

### `make faults`

At bab0b91e, before that day's changes to the protocol: 34 labs, 1,020 faults and 23,900 steps. The books of 23,778 steps could be drawn up, and balanced. No sum was wrong, and no job stuck.
**It exited 1: five labs had six complaints, all about recovery.** Three were the checker's, as listed below, and their records pass the mended check. Twelve of the 654 timed recoveries were over their bound, and one of them by more than the 2 s allowed for a busy machine.

| lab | what happened | what it is |
|---|---|---|
| 30 | Two healthy workers were evicted as slow links, for eight steps. Labs 6 and 7 logged the same where no rule forbade it. | **New, P38, and now a known issue with a test.** These are all the flat rings of 13 on 10 Mbit/s. A link is convicted with no comparison if it is under the rate that the ring's pace needs, which here was up to 85% of a healthy link's. |
| 9 | A trainer that stalled 6 s after another's restart was not skipped, and was evicted after `step_timeout`. | Fixed by letting a small ring skip a former donor. In `ringsum lab -n 13`, one of six stalls after a kill was evicted before that day's changes, and none after. |
| 7 | A bypass took 4.6 s, against 2.3. | Probably the overload, since the next step took 2 s to reach all. The guide allows longer on busy machines, and the lab's bound does not. |

The planted bugs: one no longer compiled, and each of the fourteen needed a build of several minutes. They now share one build, and a variable turns each on. All were caught, and with none on, a lab passed.
One had to run twice, since it also changed the load's vote to stop, and so ended the job under the nemesis. It now spares scalars, and is still caught.

### `make rehearsal`

At 05bbfdc9, with 2e6 values: 16 workers for 4 minutes, and 20 for 5 minutes with `--sick`. Both finished with no promise broken. Their goodput, 60% and 47%, was mostly the machine's.
The sick one evicted a healthy neighbour of the lossy link, and waited for the slow worker in eight steps running. Both were known issues. Every silent host also drew a false warning about the MTU, which was new. All three have fixes since.

At e1bbbaee, 8 workers with 1e6 values also broke no promise. But the two of one rack, which share half a link, were evicted five times as slow, where the guide says that they stay (P44). That is new, and listed with the flat ring's case. The full size was not run here.

### Flaws of the checkers

[Someone else has reviewed](reviews/changed-tests-05bbfdc9-to-b282b858.md) those of P33, the stalls, the flush and a step's date. A third reader has read that of P49, above, which is laxer only for a late joiner's loads in its set-up, and the larger `hangs_after_a_copy`.

| flaw | now |
|---|---|
| `sum` 236985648 failed P33 for a load that is ignored by rule. With kills and frequent rollbacks the old check failed so again. | A load counts as ignored only if ringsum says so, and P34 allows that only in a late joiner's set-up. A forgery shows that it can fail. The missing write-off is listed as the known issue L46. Two such runs had four ignored loads, and passed. |
| `keeps_a_spike` escaped, since a slow run could end inside its spike. | A run lasts five steps beyond it. The plant was caught in both of two runs, at step 27. |
| **No run had ever hashed a save beside its work**, which only states of over 64 MiB do. | Half of the runs set that limit to zero. |
| The replay took the new `job.is_spike` on trust. | It must be true where a spike begins, and nothing may be carried out of such a step. `sees_no_spike` is caught. |
| `hangs_after_a_copy` escaped: its only burst killed all three workers, so nobody took a copy. | It has seven workers, and more bursts. |
| Four pairs of labs in `make faults` shared a folder. | Each has its own. |
| The lab stalled trainers in rings that do not promise to skip them: `auto` waits if its wait would pass a tenth of `step_timeout`, there 10 s. | Those labs keep all other faults and bounds. Six more, with 60 s, take the stalls. |
| In a record whose every flush met a fault, the bound left out a flush that was done again (labs 9 and 22). | It allows the record's quickest flush, if there are several. |
| Next to a step that all abstained from, an evicted worker's replay could date a commit (lab 14). | The times of the ring's own members do. |

### The four scripts that were cut off

[Four attacks on `join`](reviews/breaking-the-core.md) had hit their limit of 150 s. None had hung. The same scripts, under `auto` and with no such limit, all exited 0 with equal weights at 05bbfdc9, on four overloaded cores.

| script | steps by 150 s, then and now | of | took | why |
|---|--:|--:|--:|---|
| a pair, one of them 20 times slower | 123, 139 | 200 | 225 s | It sleeps for 1 s in each step, and is always waited for. |
| rank 0 evaluates, with no `state` | 275, 363 | 600 | 352 s | Each worker had 32 s of CPU, and its threads waited 330 s for a core. |
| the same with a `state` | 301, 374 | 900 | 482 s | 49 s, and 450 s. |
| the same, shorter | 284, 300 | 300 | 175 s | 16 s, and 105 s. |

The last three sum 4 MB as float32, and their median step took 0.3 s. No step of any took over 8.6 s.

## 2027-01-09, at 712eff72

Someone who had not written the code ran 240 jobs of 2 to 13 workers, 81 of them on etcd, through about 7,900 faults, and checked the record with a checker of their own.
The faults were kills, pauses, cuts, resets, leaves, damaged residuals, and stores that were killed, emptied or put back. All workers agreed on all 134,954 steps, and each of 390,466 gradients counted once.
Small scripts checked what a record cannot show. The numbers are those of the 95 promises that were listed for 0.2.0, and the verdicts are model-labelled. "In part" means that only some clauses were checked.

| verdict | promises |
|---|---|
| held | 1, 2, 3, 4, 7, 8, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 24, 25, 28, 29, 31, 35, 38, 48, 49, 50, 51, 54, 57, 58, 72, 78, 84, 91 |
| held in part | 10, 11, 23, 27, 30, 32, 34, 36, 37, 39, 41, 42, 43, 44, 45, 46, 47, 52, 53, 55, 56, 59, 60, 61, 62, 66, 67, 71, 74, 76, 77, 79, 80, 81, 82, 83, 85, 86, 87, 88, 90, 93, 94, 95 |
| broke | 6, 26, 33, 40 |
| not checked | 5, 9, 63, 64, 65, 68, 69, 70, 73, 75, 89, 92 |

One bug broke all four: past discards were in the digest on which members vote, so a restart could copy a minority's flipped bit. It has a fix since.

Another check followed its five leads on real processes:

- `StaleGradient.counted` was true for a call that had abstained. It repeated, and is [fixed](archive/bugs/an-abstainer-hears-that-it-counted.md).
- A `state_dict()` said `exact` before a dropped part of a residual was listed. It repeated, and is [fixed](archive/bugs/a-dropped-residual-is-listed-late.md).
- If every holder of the state calls `take_copy()` at once, the ring stands still past `step_timeout`. All then get `JoinError` at `join_timeout`.
- Interrupts every 10 to 30 ms stalled 10 of 20 jobs, and one every 0.7 s none of 4. It repeated in 1 of 2, where a joiner failed since its donor was interrupted. A donor refuses for 10 s after that. It is [open](bugs/an-interrupted-donor-fails-its-joiner.md).
- Outside lockstep, with `straggler_wait=inf`, reset links changed later bits in one run. Two more runs, with 101 resets, did not.
