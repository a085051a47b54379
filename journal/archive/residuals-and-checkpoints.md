# Which model a residual belongs to

This describes the code up to `1ce5fb1`. [What replaced it](../one-way-out.md).

## A crashed run poisoned the next

A run diverged and crashed. The user lowered the learning rate and started again under the same name, and ended at
a loss of 1.07 instead of 0.017 (an outside measurement). The new run had taken over residuals whose norms, when we
repeated it, were above 1e33. It was by design: when all workers restarted, the job went on from their files, and
"the model is yours to restore". But a user restores a checkpoint, or nothing, and almost never the very last step.

| option | for and against |
|---|---|
| Stamp each residual with a hash of the weights, and keep it on a match | NumPy callers show us no weights. And a step's residual is sealed before the optimizer has made the weights that go with it. |
| `join(resume=token)`, with a token saved beside the model | Safe, but of use only to one who saved at the very last step, and who could then have saved the residual. |
| **Every bootstrap is a new run, and writes off what it finds** | Loses at most one step's quantization error, in a restart that loses every step since the checkpoint. |

A checkpoint is now the one way to carry residuals across runs. That removed the hardest part of `bootstrap`, in
which the simulator had found two bugs. The same script now ends at 0.0170, as on a clean machine.

### Its siblings

- **A rollback inside a run.** A worker that is absent while the others load a checkpoint came back with the
  residual of the abandoned weights. Each stamp now names the job's last load, which travels with the codec's state.
  We first tried to put loads in the view, but 256 workers load one by one, and each could die between the view
  change and its own load.
- **Weights alone are loaded**, after a loss spike. The wrapper hashes a sample of each parameter before a load,
  and again at the next step. It waits that long so that a script may evaluate other weights and put these back.
- **A restarted script loads its old checkpoint.** The wrapper ignored that, and the NumPy interface did not.
- **A version that never counted had no name.** All were "the default", so one that had been loaded and written off
  could pass for a new worker's. Versions now carry the ring in which they began, and the flag by which the runtime
  remembered to erase a file is gone.

## Checkpoints

The residual was the module's `_extra_state`. safetensors refused it, DDP's keys did not match, and
`torch.distributed.checkpoint`, which writes a key once for all ranks, gave one worker another's.

| where to keep residuals | for and against |
|---|---|
| Sum them over the ring, and save the one sum | 4.8 GB instead of 1.2 TB for the reference job. But `state_dict()` becomes a collective, which hangs a script that saves on one rank, and it costs a float32 allreduce. Not built. |
| In the `_metadata` of the weights' dict | No key shows, but every `state_dict()` would copy the residual. Only the step is kept there. |
| **Beside the weights, under each worker's name** | No collective, and bit for bit with the same workers. |

Each saved residual goes to its namesake, and the rest in turn to the others. All must deal alike although they
load at different moments, so they deal among the first ring's workers, or the last step's, and never the current
members. A worker that lacks part of its share says so, since only it can know.

One worker's file, loaded by one of three, used to train from step 0: the two that had found nothing outvoted the
third. Votes now say whether their worker has loaded, and in the first round the loaded win.

The fault workload, once it took signals inside `join`, found three losses that we had not thought of. A first
worker that restarted before loading could not take its share. One that came back a few steps later had never loaded
it, and nobody said so. And a run that was abandoned before its first step erased a residual that the next should
have announced.

## A write-off of ten times the norm

A vote carried the norm of the *staged* residual, and whoever heard it kept it, even if the attempt was then
aborted. Norms now carry their round, both are reported in a view change, and the view takes the one that counted.
Where nobody had heard one, we gave the writer's own as a guess; that is now NaN. A restarted worker that closed
before its first step gave 0, and now measures its file.

## A view change during `state_dict()`

The copy held the workspace, the view change waited for that while it held the node's state, and the network
thread waited for the state, so a healthy worker went silent. The copy now takes the workspace for 2 MB at a time.
All work that rewrites the residual goes through one function, which lets the state go first.

With three processes of 2.5e8 values, `heartbeat_timeout=0.4` and one killed while another copied, the copier was
evicted before the change and stayed after it. One run of each.
