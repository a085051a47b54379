# Small collectives that survive faults

Tried with five frameworks, compression worked in all, and a killed worker was survived in none. Each keeps a Gloo
group for metrics and barriers. We needed calls that give every caller one answer, never wait for a worker that is
dead, replaying or skipped, and work from a script's first line, before there is a model and so a ring.

## Where the agreement comes from

Only the last was built. The others fell on paper.

| option | against |
|---|---|
| a round of the gradient ring | Its layout is fixed at `join`, and it needs every member's caller. History would hold rounds that a joiner's script never calls. |
| a second, tiny ring for the job's life | Two failure detectors that can disagree. A worker that replays in the first ring is a member of the second that never calls. Gathers need a slot for each worker, of a fixed size. |
| compare-and-swap in the store | 256 workers would poll it at every logged step, and its outage would stop training. It may also forget. |
| the first member answers | If it dies after answering some, the rest get another answer. |
| **Paxos over the commit tree, with every live member as the quorum** | two trips up and down the tree, and 500 lines |

A collective is named by the round before it and its index since. So a worker that replays asks for the very
answers that the others got, and a mistake in a script is forgotten at the next step. A member's own thread says "no
contribution" unless its caller counted in the last step and has not begun the next. That one rule covers dead,
replaying, skipped and new workers, and calls that only some ranks make.

**The dead are left out without a view change.** Otherwise two workers with `min_workers=2` deadlock: the survivor
waits in a barrier for a view that needs the restarted worker, which waits for a copy of a model that is not at rest.
([This was unsound](archive/bugs/refusing-firewall.md), and a short view has taken its place.)

## What the simulation found

It runs the real state machine under loss, duplication, reordering, deaths, pauses and views that are learned late.
It found two bugs within a second, before any socket was used.

- An evicted worker woke, found the rest of its stale view dead, and answered alone, while their successors had given
  another answer. A member is now left out only after the store, read afterwards, still lists us.
- A root that had dropped an old answer opened that collective afresh, and waited for offers from children that were
  still at the acceptance. A dropped answer is now "forgotten" at once.

A third failure was the model's own: it gave a worker a step before the view of that step. After those, 200,000 seeds
and 1.18 million collectives passed. `scripts/plant-bugs collective` plants five bugs in it. Waiting for a worker that
replays escaped at first, since it only cost time. Callers that missed a step now stall until the rest have finished.

## What real scripts found

- **A replayed step is taken from the ring during the forward pass**, and given to the script in the backward pass.
  Lightning logs a metric between the two, so a replaying worker asked for the next round's answer, and was told that it
  had made the wrong call. The wrapper now pins the round that the script has seen.
- PyTorch sends an object as two collectives, sizes and then bytes. A worker that waits in the first and is killed is in one
  and not the other, so all would unpickle a truncated buffer. Both now go in the first. That needs the caller's frame, as
  does skipping the store that `init_process_group` opens on rank 0. Replacing PyTorch's functions would be plainer, and
  would miss every `from torch.distributed import ...` made before ours.
- With two callers left, "most others" is a tie, and the restarted worker's mistake could have ended the healthy one. Ties go
  to the older process.

## What a missing worker's place first held

All but the sum were [withdrawn](#the-rule-above-the-sum).

| | chosen | not chosen |
|---|---|---|
| in a gather | a copy of another's, so means stay fair and sizes stay valid | zeros, which bias a mean and cannot be unpickled; `None`, which Accelerate would iterate over |
| in a sum | nothing | scaling up, which would make a count no longer exact |
| as a broadcast's source | the first that is there, with a warning | raising on all, which is the one death that ends the job |

Scatter is refused, and with it `torch.distributed.checkpoint`: a missing rank's share of the writing would be left out
of a checkpoint that looked whole.

## Cost

A sum of one number, against a step of eight values, in ms: the median of 30, with all workers on 4 cores of an overloaded
machine. So these show CPU time and not latency, and only roughly.

| workers | | sum | step |
|--:|---|--:|--:|
| 4 | as first built | 2.6 | 2.2 |
| 16 | | 12 | 8 |
| 100 | | 189, 209, 255 | 82, 78, 99 |
| 100 | keeping 64 connections and not 32, and polling every 20 ms and not 5 | 87, 100, 116 | 69, 83, 92 |

The two changes were not measured apart. Every member is sent every contribution, so the bytes grow as the square of the
workers: about 5 MB in all for a scalar at 256, by arithmetic. Reducing in the tree would mend that, but the protocol would
have to know types. It was not measured on separate machines.

## The rule above the sum

The first version went on without anyone who had not counted in the last step, and filled the gap: a copy of another rank in a
gather, the first worker's placeholder in a broadcast. Tried from outside, one batch that was 0.5 s late on rank 0 opened a barrier before
its file existed, and ended a run at step 60 of 100 on a broadcast loss of 0.0 (measured from outside, not repeated). We had taken "the job
goes on" for the aim, and it is "the script gets what DDP would give it, or an error".

### Waiting for a worker that is behind

| option | against |
|---|---|
| Repeat the collective until nobody is behind | The protocol is unchanged, but a long wait fills the kept answers, and the late worker must read them all. |
| Wait until the worker is admitted again | It asks for that only from a step's call, and it is in the barrier. |
| Each caller times out by itself | Some raise while others get the answer, and none can say who was missing. |
| **Every worker's offer is its bytes, or the reason why there are none** | The root must speak for the evicted. |

A timeout is then an answer like any other. All callers raise the same error, the late one too, and the next call works.

The root calls each evicted worker five times a second, even with no collective under way. Calling only during one would either cost every
barrier `heartbeat_timeout` for a dead host, or open on a worker that had just woken. Silence is counted from the eviction, so a silent host
holds one barrier for up to twice that timeout. A worker that needs a copy is gone and not behind, since copies are made only in a step's call: the
simulator deadlocks if it is waited for.

A backward pass that has merely begun no longer counts as having passed a call, since hooks make calls and passes are abandoned.

**`AVG` still waits for a worker that counted in the last step.** So an `AVG` between the forward and the backward pass loses a whole stall. Cutting
it off after `straggler_wait` was not built: with that set to a number, a validation loss would silently cover only the fastest half of the workers.

### The leader

It is the first of the step's members, which all already agree on, so it costs no message. The integrations' election was a barrier.
Our first guess spared only rank 0 from skipping. Generated scripts then showed its successor late after a step, skipped, and so replaying when it
asked whether it led: nobody wrote that checkpoint. Now the leader is spared too.

### The end

Finishing is one more collective, under an index that no other has, so it matches whatever calls came before. It also waits for workers that are level,
since rank 0 may die while it saves. `destroy_process_group()` does not finish, because scripts call it before they save, and in `finally:`.
The exit code is set by `Py_AtExit`. `os._exit` in an `atexit` handler would lose whatever the script had not flushed.

We first took a script that "used the leader" to save under it, and then mended that guess four times: for a rank 0 that counted from 0, for an answer that set-up kept,
for one that was kept and also asked again, and back, since that mend let a restart clear its folder. Three scripts still exited 0 with no model: one that logs under `is_leader` and
saves under `rank == 0`, one that keeps each epoch's first answer, and one that keeps set-up's. Asking says nothing of saving.

| without rank 0, the job succeeds if | verdict |
|---|---|
| the script has asked for the leader | All three are lost. It was the rule until `e942c79`. |
| the leader was told so after the last step | Two of the three log in every step, and so pass. |
| it was told so after the loop | The end of a `while` loop cannot be seen, and a save before `break` would fail. |
| `is_leader` is an object that answers when it is tested | Kept answers would be right, but not `rank == 0`, and `master and x` freezes it again. |
| **it was last told so, and took a `state_dict()` after the last step** | All three exit 70. |

Only the first and the last were built. The price is a false alarm: a script that saves only its best model, or nothing, exits 70 once rank 0 has been told that it does not lead.
Three of our own test scripts did. The message gives the line to add.

At first any `state_dict()` counted. But torchvision's scripts build the checkpoint on every rank and write it on rank 0, and others update an average through one. So it now counts only if the leader took
more than some other worker did. That failed a script that builds it on all and writes it under `is_leader`, which is the only way under FSDP. So a state that is followed by that question counts too, unless the step before took as many.
A script that only logs there, and writes under `rank == 0`, looks the same, and is still lost. A sole survivor has nobody to compare with.
And a job with no fault exited 70, since its rank 0 had no batch in the last step and so did not lead. A job that has lost nobody now succeeds, and rank 0's own `state_dict()` counts whatever it was told.

A leader that froze while saving wrote over its successor's last file. We cannot stop the write, so that worker fails if no step came after it woke. If it woke earlier and nothing
was saved after the last step, the rule above fails the job. If something was, the result is safe, and the earlier file is only warned of: we do not see its name.

### Restarts

Matching the set-up's answers by kind and count gave a restarted worker the validation files to train on, once a large answer had been dropped.
They are now given in their exact order, and the log is cut off and never thinned. A script that left out one of two calls of the same kind and shape
was still given the first's answer, and `if not joined_late():` invites that. Refusing it when answers are left over would come after the wrong one had been used,
and would also refuse a script that merely stops early. So an answer now carries a hash of its callers' stacks, and order decides only where that finds nothing.

A restarted worker enters the loop at its top, and the others made calls after the last step that it never will.

| its calls before its first backward pass | against |
|---|---|
| hold only its own values, as before | a made-up value |
| get the answers of step 0 | a stale one |
| raise | A script that sums its tokens before `backward()` could never be restarted. |
| are keyed by the part of the loop | One worker's forward pass outside `no_grad` would put all its calls in another part. |
| **find the call that most others marked as their first since the top** | It needs a mark: `model.steps()`, the loader, or else the forward pass. |

Gathers of objects no longer look at the caller's frame: a death between their two halves now raises, as any would. Broadcasts still do, because
PyTorch never loads objects on their source, and a restarted rank 0 must be given the first run's.

A broadcast path that is later deleted cannot be mended, and most such paths are never deleted. So that is a warning at the first step, and no refusal.
