# `Job`'s one state, and its pause

## One packing for two users

`Job` and `DataParallel` each turned a tree of tensors into JSON and buffers, and each loaded one in place.

| option | what it lacked |
|---|---|
| Use the wrapper's. | It had no names for tensors, kept `channels_last` in memory order, which safetensors cannot hold, and turned a `defaultdict` into a dict in silence. |
| Use the job's. | It had no sharded or sparse tensors, and missed views that overlap. |
| **The job's format, with those three added.** | Kept, in `torch/packing.py`. A tensor that is not contiguous passes through a copy. |

The job refuses a type that would not come back as itself, since the script would meet that only at its first resume. The wrapper still converts it, as it always has.

Ties are kept only within a module, a dict or a list. An optimizer's or a scheduler's load may untie tensors, and a joiner's header would then differ from the others'.

## A pause's flush

A pause asks for a flush, so that its checkpoint loses no residual. Each resume nevertheless reported a write-off. Rounds of notes lie between the flush and the save, and also
between a run's start and its load, and the ring took any round for one that leaves residuals.

A flag in the job's state mended the first case only. The ring itself now stays exact through a round without a compressed gradient.

A flush is agreed a round ahead, so it can fall in an evaluation, where no update takes it. In a GAN it also delivers the other optimizer's residual. Both are written off aloud.

## Random faults

24 jobs of two to five processes took 908 random kills, freezes and SIGTERMs. They had evaluations, a GAN, streams with loader processes, or a mix. Each item counted once in all. The 20
at 32 bits matched a replay in one process to 1e-4, and in the four at 2 bits the two workers that were compared ended alike. In half of the jobs, with 549 of the faults, those came
faster than restarts, so no job kept more than 51 steps. The other half waited for progress, and made 133 to 385.

## Size

`job/` has about 4,000 lines, where 3,200 were planned. `ProcessPoolExecutor` in place of the loader processes would save about 25, and was not tried, since a child that is killed while it
writes a result can hang its pool. The rest is features that were asked for.
