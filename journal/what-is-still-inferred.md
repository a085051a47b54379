# What is still inferred

The rule is that ringsum is told, or refuses. These mechanisms fall short of it. For each, being told would leave a script that does not tell with a wrong
result in silence, and refusing would stop nearly every script. The alternatives were weighed by reading, and not built.

| mechanism | if only told | if refused |
|---|---|---|
| `Access.is_interrupt` looks for a signal's handler in the traceback of an exception from `describe`. | A handler's `Exception`, such as a script's own for preemption, would only be logged, and the script would train on. | Every failure of `describe` would end the call, so a joiner could end each healthy member that it asks. The guide promises that they go on. |
| `Discards` sees from optimizer hooks that a step was cleared and not applied. | A script that skips a spike, as it may under DDP, gets the spike back from the residuals. | A refusal needs the same inference. |
| `HookState` with no `optimizer=` finds its optimizer through PyTorch's public global hook. | It would see neither a discard nor a scaler. | `HookState(model)` is the released form, and Fabric and Accelerate may set a model up before it has an optimizer. |
| With no `scaler=`, an optimizer's `_step_supports_amp_scaling` is an object that raises. | An unnamed scaler spoils the residuals at each change of scale. | Every script would need `scaler=None`. |
| After a load from the last step of epoch 0, a sampler's `epoch` holds a marker until the script sets it. | `set_epoch(0)` looks like the default, so a script that counts epochs without it would lose one. | A documented loop could not resume from that checkpoint. |
| `Brain` gives its checkpointer two methods of its own. | With a subclass, a recipe's call through `hparams` would leave a torn checkpoint after a kill. | Every recipe's YAML would have to name another class. |

The marker used to be passed to `set_epoch`, which ran the script's code on epoch 2**31 - 1. A curriculum raised an `IndexError`. It is now written to the
attribute, and only for that one checkpoint. If the attribute is a property, that resume is refused, and the error names `loader.epochs(n)`.

Smaller ones:

- Optimizers' widths are chosen by their classes' names, aloud, and `bits=` overrides that.
- `GraphSplitter` sets DDP's `_active_ddp_module` during a forward pass. Without it a compiled model's sum overlaps nothing.
- A `Job` reads data with `RANK=0` and `WORLD_SIZE=1`, or lhotse and WebDataset would split it again.
- `sys.last_value` tells a crash from an end at exit, which decides whether a residual is kept.
- Unless it is given `is_whole=`, a `Loader` loads one batch on every worker and compares them. That can only refuse.
- A `Job` [reads a few items](silent-errors-above-the-core.md#other-data-of-the-same-length) at its launch, and compares them. That too can only refuse.
