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
[a false `CallMismatch`](bugs/a-save-raises-a-false-mismatch.md), and one after its store forgot (X6). A replica that was frozen in a save exited in place of replaying.

Earlier, 89 runs at 51d591d and 47 on the fixes that followed it found these:

- Fixed, and rerun: a job killed in its first save could not start again (but for the instant before the rename), and a worker that woke after the end waited 300 s.
- Fixed: [an announced restart moved the weights](bugs/an-announced-restart-moves-the-weights.md).
- Open: [a folder leaves its name on NFS](bugs/a-folder-leaves-its-name-on-nfs.md), [returned members cannot answer a collective](bugs/returned-members-cannot-answer-a-collective.md),
  and [a zero residual was written off](bugs/a-zero-residual-is-written-off.md). In three jobs with a stream or a sampler of their own, a step's buffers came from a batch that did not count; the cause is not known.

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

After the session's last fixes: 102 runs, 1,523 faults (747 of them in saves) and 18,947 steps, besides those of the `Loader` jobs. 1,778 checkpoints were
read as they appeared. Seeds were drawn from 1541180 on. The checkers and their rules were the same, and nothing was rerun.

No record had a wrong sum of gradients, a checkpoint that was lost or not what its name says, or an exit 0 without its result. **Four runs failed:**

| seed | what happened | what it is |
|---|---|---|
| 1541340 (Accelerate), 1541344 (Fabric) | A frozen worker took a copy from a later epoch, and its next save raised `Unsupported`, blaming a correct script. The others went on. | That it needs a restart was known (P36). [The false error](bugs/a-copy-from-a-later-epoch-blames-the-script.md) is new, and open. |
| 1541323 (`Loader`) | A validation lacked 30 of 120 samples: a worker was killed, and only the sum went on without it. | A wrong number, and a known issue (P81): a worker lost between the loop and its sum. The checker files that as known only after a step with members, and this step was refused. |
| 1541225 (one run at a time) | The job never started, since the coordinator's port was in use. | The checker's fault: it picks a port, and frees it before the coordinator binds it. This run tested nothing. |

The runs that passed met these again. One job ended aloud after its store forgot (X6). Streams and samplers of a script's own missed or repeated samples. Jobs that
save under `is_leader` raised `Unfinished` once rank 0 had been away. Workers that came back at the job's end were told so, or waited out `join_timeout`. One replica said
that it had closed its model, one worker raised `TooFarBehind`, and one more raised after a copy from a later epoch; their jobs finished. Some jobs left hidden folders behind.

**No verdict changes.** The failures fall under P36, P81 and P83, which were broken already. What was not exercised before still was not.
