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
