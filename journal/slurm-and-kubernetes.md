# The scripts for Slurm and Kubernetes, and how they are tested

## The problem

The guide's sbatch script and manifest had never run. On a real Slurm the warning of a time limit
killed the script's `bash -c` loop, Slurm ended the step, and the last save was never made. The only
test replaced `srun` with a shell function, and so could not see that.

## The test bed

Each machine is a host of the lab's network, inside bubblewrap: its own address, name, process
numbers, `/run` and `/dev/shm`. Its link can be cut before its processes are killed, so that a node dies
in silence. Debian's Slurm 22.05 runs there unchanged, with a munged on each node, and is up in about a second.
Processes are tracked by `proctrack/linuxproc`, since the nodes share one machine's cgroups.

For Kubernetes we first meant to use a JSON schema. But the hard part of the manifest is its failure
policy, which a schema cannot judge. conda-forge has the real API server and Job controller, which
start in 5 s. So only the kubelet is a stand-in. No image is built or pulled.

The oracle is in the trained state: a count for each item, which must equal the number of epochs. The
scripts never save by themselves, so a checkpoint can only be the signal's.

## Who hears the warning

| option | result |
|---|---|
| `--signal=B:USR1@300`, and a trap in the script that signals the step and requeues | Passed, until the first node died. With `--no-kill`, Slurm 22.05 does not requeue then, as we had assumed. The job trained on for 1,300 steps with no script and no srun, and no warning could have reached it. |
| `--signal=TERM@300` to the step, and a requeue on exit code 75 | Chosen. The controller signals each node, so the checkpoint is kept without the script. |
| no `--no-kill` | Not tried. Any node's death would requeue the job, so spares would be useless. |

The chosen one needs the job's exit code, and srun gives its worst task's: after one killed task, 137
hides a success or a 75. Hence `ringsum hosts --result`. A plain `ringsum hosts` exited 0 while the
job had not ended, or if only an earlier launch had, and Slurm would have said COMPLETED. And
`ringsum pause` also gave 75, so that a paused job would have requeued itself. It gives 76 there.

A dead first node still costs the requeue and the log. That is in the guide.

## Kubernetes' failure policy

The first draft failed the Job on the codes 1, 70 and 75. One pod that is cut off from the store
exits 1, and would have ended all. When half of the pods are evicted the job pauses, and the other half exit 75, so a
preemption would have ended it too. Now 75 and 143 are ignored, a pause is Kubernetes' own `suspend`,
and `backoffLimitPerIndex` ends a crash loop. One limit for the whole Job would have to be large enough for
weeks, and its delay doubles with each failure.

A Job with a failure policy replaces only a pod that has failed, and a pod on a dead node stays Terminating. Without the policy, evictions would count towards the limit that ends a crash loop.
So the policy stays, and `dead-nodes.yaml` marks such pods as failed.

## Trainer

It had no answer to SIGTERM, so a warning saved nothing. Hugging Face's `enable_jit_checkpoint` has
workers save apart. Now the workers sum one flag after each step, and save together.

- Slurm signals the DataLoader's processes too, and their death raises in the trainer before it can save.
  Ignoring the signal would hang the exit, at which multiprocessing terminates and joins them. So they
  heed it only from their parent.
- Workers that had not been signalled put the default handler back, and died of the agent's own SIGTERM
  just after the save. They now ignore it from the agreement on.
- The save follows no flush, which would take two more steps out of a `KillWait` of 30 s. The resume writes
  the residuals off, and says so.

## The wheel

maturin with zig links against glibc 2.28, in 2 min 12 s on four cores. Running the wheel under
conda-forge's glibc 2.28 and Python 3.10 found what a check of its symbols would not: that Python has no
`os.pidfd_open` and no `os.memfd_create`, so `ringsum run` died at its first worker. RHEL 8's kernel predates
pidfds too. A thread now waits for each child. An old kernel has not been tried.

It also found that every worker summed and then crashed at its exit. Zig links LLVM's unwinder into the library. Python ends
a daemon thread by `pthread_exit`, for which glibc unwinds with libgcc_s, and Rust's frames then read one unwinder's
context with the other. The wheel is now linked against libgcc_s, which manylinux allows.
