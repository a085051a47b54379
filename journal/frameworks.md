# Integrations

The aim was to use only each framework's public extension points. That held for Accelerate and Fabric, but for who writes a
checkpoint. The rest needed private parts, so the versions are pinned.

| framework | private part | why |
|---|---|---|
| Trainer | `_wrap_model`; the saving and loading of a checkpoint; two counters behind the logged loss | it has no hook between making the optimizer and wrapping the model |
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

A barrier names the first worker that is there. But Accelerate's scripts often call `save_state` on rank 0 alone, where a
barrier would be matched with the others' next call. There the writer is the first member of the last step, which needs no call, and
misses a checkpoint if that worker has died since.
