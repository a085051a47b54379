# Who is in a job, and what it is called

## The problem

Each setting was read from the first variable that had it, whichever launcher that belonged to. Two wrong answers followed, both at exit 0.

- A batch script has `SLURM_PROCID=0` and `SLURM_NTASKS=1` of its own. Two processes that it spawned, and that told `init_process_group` of a
  world of 2, each formed a ring of one. An `all_reduce` of ones gave 1.
- The job was named after the allocation. Two experiments in one allocation met at one rendezvous, and summed each other's gradients.

## The options

| option | why not |
|---|---|
| Require `RINGSUM_JOB`, `RINGSUM_RANK` and `RINGSUM_WORKERS` | It breaks every released script that relies on torchrun or srun. |
| Put Slurm's variables last, and change nothing else | A rank and a size can still come from different launchers, and the two experiments still share a name. |
| Name the job after Slurm's step always | A job with one `srun` for each node would never form. |
| **Take a launcher's variables as a pair** | Chosen. |

## The rule

The script's word comes first, then `RINGSUM_` variables, then the innermost launcher. A launcher that did not give a worker its rank says nothing of the
size. A job is named after the allocation and the launch that started *all* its workers: Slurm's step, torchrun's id or address, or mpirun's namespace.

Nesting cannot be read from the environment, so the order is fixed: torchrun, mpirun, PMI, Slurm. Where that could be wrong, as for a `RANK` that was exported in
front of `srun`, the worker refuses and names both sources.

## What it costs

Workers that separate launches start, each claiming the whole job, used to meet and now wait apart. Their error says which variables named the job, and to
set `RINGSUM_JOB`. `tests/core/test_launchers_variables.py` has every mix.

Ranks that no such launcher starts are named after `MASTER_ADDR` and `MASTER_PORT`, with the host's name in place of loopback. A process group without those is
named after rank 0's process. [Before that](reviews/attacks-on-the-cores-fixes.md), two such experiments in one allocation still met.
