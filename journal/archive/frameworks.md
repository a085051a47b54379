# Integrations

The aim was to use only each framework's public extension points. That held for Accelerate and Fabric, but for who writes a
checkpoint. The rest needed private parts, so the versions are pinned.

| framework | private part | why |
|---|---|---|
| Trainer | `_wrap_model`; the saving and loading of a checkpoint; two counters behind the logged loss; its gathers of loss, tokens and operations | it has no hook between making the optimizer and wrapping the model |
| Lightning | its progress counters; the broadcast of SIGTERM; the reading of a checkpoint | it has no way to be told the step |
| SpeechBrain | `_fit_train` | the loader is made after `fit` has taken the plain one |

**Counters are derived, and not copied.** A copy of the model is taken inside a backward pass, where a framework's counters are
half way through a step, and it may arrive in the middle of another epoch. So the loader counts steps, and after each the framework's
counters are moved to match.

**Each example is its own test.** The run on DDP is the example with its `# was:` comments put back, which also counts the lines.

## What the tests found

- Trainer multiplies the loss by the number of processes when it averages tokens, even for a model that ignores their count, as
  Wav2Vec2's classifier does. Turning the averaging off and weighing by tokens was right for other models, and 2e-3 away from DDP for
  this one. We now keep its factor.
- With rank 0 dead, the next worker wrote a checkpoint with no weights in it: `save_pretrained` asks for the rank by itself.
- Lightning never restores a loader's state if `estimated_stepping_batches` made the loader early, and its sanity check would
  start training before there was a loader. We make it at set-up, and save its state ourselves.
- A joiner lacked SpeechBrain's Noam schedule, and raised `Diverged`, because a lazily imported module has another `__name__` than
  its classes' `__module__`.

Found by reading: SpeechBrain keeps the statistics of `InputNormalization` outside any `state_dict`, and freezes them after an
epoch or two, so a later joiner would have had none. Its recipes call the model's parts directly, so replaying was as slow as
training. And Lightning's `reduce_boolean_decision` compares a sum with `world_size`, so it would have saved no best checkpoint while a
worker was away.

## Who writes a checkpoint

The leader. The integrations once elected a writer by a barrier, and Accelerate's took the first member of the last step, with no call, so that
`save_state` could be called on rank 0 alone. But Hugging Face's own loop counts steps in a variable. A restarted rank 0 counted from 0, wrote over old
checkpoints, and was not there to write the new ones: all 16 were spoiled (measured from outside, not repeated).

| option | against |
|---|---|
| the leader writes, with no call | It is the restarted rank 0 again. |
| the same, but it may not write over a folder | The others' checkpoints still get no weights. |
| refuse a script that counts for itself | Until a fault its count equals the job's, so nothing shows it. |
| **all callers say what they are saving, and the leader writes if it is among them** | `save_state` on rank 0 alone must be refused, and only the first checkpoint shows that. |

The same call finds a writer when the leader has died in the evaluation before a checkpoint, which is a long window.

## Evaluation

The backend used to fill a missing rank's place with a copy of another's, so Trainer's metric silently covered 48 of 64 samples. Leaving the place out is enough
where the script owns the loop. Trainer gathers logits and labels in separate calls, so a death between them would pair the wrong ones, and `predict` needs every
sample in order. It starts the evaluation again, sharded over those that are left. Lightning fixes its number of validation batches in advance, so it only says who is missing.

Trainer's history is now copied to a joiner. Its timings differ between workers, and a joiner takes its state from all of them only if that is the same, so each
new entry is broadcast.

## The same as DDP with no fault

The examples matched DDP because their samples divided evenly and their batches were alike. Trials from outside then found a dozen silent differences that needed no fault.
Of the first 15 rows in the table that we wrote next, 14 failed.

**Cutting the data.** The loader had one way to cut an epoch, and each framework has its own. Now `Rules` says how the framework shards, and an undisturbed epoch follows that.

| a last step of fewer batches | against |
|---|---|
| cut into as many as any other, as before | Its gradient is up to `accumulation` times DDP's, and SpeechBrain made 15 steps for 10. |
| refused | Few datasets divide evenly. |
| the framework's own loader, and lost batches stay lost | The least code, but it gives up "each sample counts", and an unreadable file would kill for ever. |
| **the pass is cut to fit it** | Under Lightning and Trainer it stays at the end of *their* epoch, so a pass must know the step that it starts at. |

**Trainer's tokens.** We weighed every gradient by its tokens, in place of summing them first. That is DDP's gradient only if the loss is divided by the count, and many are not.

| option | against |
|---|---|
| always sum first, over those present | A stall in loading data holds up every worker. |
| the same, with a short timeout in every ring | Any jitter changes the result. |
| find out by autograd whether the loss uses the count | It cannot see through `.item()` or a fused kernel. |
| **weigh where the loss is known to divide, and else sum first** | Two ways. A speech model that takes `**kwargs` and ignores the count waits for it all the same. |

At first that sum waited for everyone, and lost the aim for stalls. It now has the timeout only in a ring that skips, where jitter already decides who counts.

**Accelerate's schedule** ran past its end after a fault, and a cosine climbed back to 40% of its peak. Stepping it by the batches that counted would suit a loop over epochs, but Hugging Face's own
loop stops at a number of steps, and would then end with its rate still high. So the schedule runs as on DDP, and holds at its end. A long absence makes many steps at that last rate, and is warned of.

**Options are refused unless they are known**, for `TrainingArguments` and for Lightning's callbacks, which are where releases add behaviour. Hooks cannot be treated so, since every script overrides some.
What they register for checkpoints is copied by the framework's own hooks. It is not fingerprinted: scripts keep scores and unseeded averages that differ between workers, and DDP lets them.

## Older releases

Version 4 of transformers has one long loop, whose loss and count of batches are local variables. We reach the loss where it is passed to the logging, and the count through the loader's `len`.
That cannot be put right after a copy of the model, so a worker then asks for a restart.
Releases up to 5.26 count batches in the same way, though from 5.3 the loop is in parts.

The whole range is now taken, and anything outside it is refused, newer releases too: a warning there promised nothing. Besides the two ends, the table of options and a restart were run once on
transformers 5.0 and 5.20, on Lightning 2.5.1 and on Accelerate 1.10, and two tests of faults on transformers 5.4. That found a fault in every release before 5.27: a count of tokens was rounded down before it was multiplied by the workers.

| oldest | why not older |
|---|---|
| Accelerate 1.3 | transformers 4.57 itself calls `unwrap_model` with a keyword that 1.1 lacks. |
| SpeechBrain 1.0.3 | 1.0.2 has no `ddp_all_reduce`, and does not sum the statistics of features. 1.0.3 calls `torchaudio.list_audio_backends()` at its import, which the installed torchaudio lacks, so the tests cut that call out. |

## Samplers and streams

Each integration hands `Loader` the loader that this rank has under DDP. Trainer and Lightning told the epoch from the step, which needs a length. Without one they now take the loader's epoch.
Lightning reads a batch ahead from such a loader, to find its end, so that is turned off and the loader says when the end has come.

A trial from outside found that the probe of a sampler proved less than was then relied on. It hashed a `repr`, looked only at epoch 0, and called `set_epoch` where training could not.
It now does what training does. A sampler that shuffles in place is refused, since no restarted worker could agree with the others. A reseeded stream kept its seed in later epochs, and is now put back.
Not mended: a sampler that counts its own epochs makes a late worker raise `Diverged`, and a stream's short last step has full size.

## Leftovers

- **A restarted worker's scores.** Carrying `callback_metrics` in the copy would make the members' headers differ, and one would have to send the whole model. `ModelCheckpoint` gathers them instead.
- **`is_global_zero`** could follow the leader at all times. But scripts make writers on rank 0 alone, so each new leader would crash in turn. It does so only once training has ended.
- **A copy from a later epoch.** We own SpeechBrain's loop, so it leaves the old epoch without ending it. Under Accelerate the script owns it, and such a worker still needs a restart if it has registered state or makes a collective there.
- Two looks at the caller's frame remain: Trainer's gather of tokens, and Lightning's own broadcasts.

## What the second trial found

Carrying registered state had faults of its own. Parts were matched by position, and a joiner that had yet to register one loaded it into the next, so they now go by name. Hooks were given a checkpoint without
`loops`, and state that held a path or an array was refused, which broke scripts that had worked; such values are now pickled. Raising in a worker that had missed an epoch's first hook made every restart fail where epochs were short, so the hook runs late.
