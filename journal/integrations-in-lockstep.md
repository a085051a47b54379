# The integrations in lockstep

[The first integrations](archive/frameworks.md) carried a framework through a worker's absence. That took 5,500 lines, overrode dozens of private names, and left 23 known issues.
Now each leaves the loop, the data and the evaluation to its framework, and stock DDP under the same kill is the oracle.

## Where the sum goes in

| option | result |
|---|---|
| `DataParallel` in place of DDP, as before | Trainer and SpeechBrain wrap the model before there is an optimizer, and frameworks test for DDP's class in many places. It stays for Fabric, whose documented script gives the model to a `Loader`. |
| **the framework's DDP with `ddp_hook`, on the backend `ringsum`** | The old table of 29 settings matches DDP with no change to its script. After a kill, all five end within 1e-6 of DDP's weights. |
| the same on Gloo | It needs `MASTER_ADDR`, which the Kubernetes manifest lacks. A group that the script has made is kept, and one test runs on Gloo. |

Lightning makes a Gloo group for `prepare_data`, which the old code patched away. Without `MASTER_ADDR` that failed for want of a store. A `TCPStore` on rank 0 would need an address and an open port.
But each rank of a Gloo group sets one key and then reads the others', so the backend's stand-in store makes `set` a gather.

**The cost is SpeechBrain's.** It gives each module a DDP, and so a ring, and their sums follow one another. These are the medians of 25 steps of eight linear layers, for 3 workers on 4 cores over loopback.
The machine's load was 50 and each ran once, so they show only the trend.

| values | modules | DDP on Gloo | ringsum, 2 bits | ace43432, with one ring |
|--:|--:|--:|--:|--:|
| 0.13e6 | 1 | 10.9 ms | 8.0 ms | |
| 0.13e6 | 8 | 27.8 ms | 27.7 ms | 4.5 ms |
| 18.8e6 | 1 | 146 ms | 269 ms | |
| 18.8e6 | 8 | 165 ms | 235 ms | 166 ms |

One `DataParallel` round all of a recipe's modules would win that back. It was not built: recipes that say `.module`, and `skip_nonfinite_grads`, would again differ from DDP.

## Whole checkpoints

A test records the folder before each of rank 0's changes to the disk. Stock Trainer and SpeechBrain have moments with half a checkpoint. After a kill in a save, neither they nor Accelerate can restart.
So the framework writes into a draft that all ranks share, and rank 0 renames that. Rotation is ours too, since `rmtree` tears a checkpoint, and Accelerate deletes before it has written.

- Trainer has no public way to write elsewhere, so three private methods are overridden, and its extra keeps an upper bound. Lightning's does for `_every_n_train_steps` and `_backward_sync_control`.
- A recipe reaches its checkpointer by `self.checkpointer`, by `hparams` and by its own variables. A subclass would miss the last. So two methods are set on that one object, and no class or module is changed.
- The `Brain` overrides `_wrap_distributed` only to keep `BatchNorm` on CPUs. If that name goes, SpeechBrain's own wrapping runs, and works or raises. So its extra has no bound.

## Where DDP is not good enough

- The hook hands DDP a NaN, as Gloo would. The weights would then be spoilt, saved, and rotate the good checkpoints out. The old integrations raised `BadInput`, so these do too.
- The old wrapper summed a gradient however its module was called, and DDP does not. So an update by an unsummed gradient raises. That at once caught stock Trainer 5.27:
  after `train()` twice and `evaluate()`, a second Trainer does not wrap the same model, and each rank trains alone.
- Lightning's resume inside an epoch reads that epoch's start again. The default is to do as DDP does, since that is the promise. `resume_in_epoch=True`, and any checkpoint of ace43432, go on at the right batch.
  Lightning 2.4 also repeats the batch that saved, so there the counts are corrected. Doing that on 2.6 too was dropped, since its code then takes the checkpoint for one from after a validation.

## Checkpoints of ace43432

A first test compared a compressed resume with an unbroken run of that release, to a guessed 2e-3. Fabric and SpeechBrain were 3e-3 away. A wider limit might have hidden a fault,
so the fixtures now hold that release's own resume at 32 bits, and all six match to 1e-6. Under Accelerate, later epochs have DDP's order in place of the old one.
Under SpeechBrain with several modules, the old codec's state is of one ring, so the codec starts afresh.

On the oldest releases, 14 tests failed because Trainer 4.57 loads to `cpu:0`, which PyTorch refuses. `ACCELERATE_TORCH_DEVICE=cpu` mends that without a patch.

## A crash at the start

One worker in some thousands died of SIGSEGV just after the process group started. The kernel's log showed `getenv`, on another thread than the script's.
A preloaded `getenv` listed two such callers: the sweep of old residuals, which made a Tokio runtime as `join` returned, and the first look at `RINGSUM_FAILPOINT`.
The integrations and the frameworks set variables just then, and glibc's `setenv` frees the old array. Both reads now happen inside `join`, on the caller's thread.
