# The hazards that a script's own loop shares with DDP

**Now.** A limit that stock DDP has too, which `tests/integrations/test_stock_limits.py` shows.

**Found by.** Comparisons with stock DDP, in `tests/differential/test_careless_scripts.py`.

That DDP does the same excuses only what is wholly the script's doing: ringsum is not called, or does exactly what it was asked, and a right script could ask the same.

| hazard | verdict |
|---|---|
| A restart that does not resume overwrites its `torch.save`. | [Open](a-restarts-own-torch-save.md), after a fix that was undone. |
| A restart's set-up deletes or overwrites saves. | The script's. It runs before ringsum is called, and a script may mean to clear its folder. |
| A frozen rank 0's own write replaces a later launch's. | The script's. It can be frozen between any check and its `open`. `model.save` renames out of a folder that the later run takes away. |
| A restart cannot load a torn `torch.save`. | The script's. Nothing had confirmed that file, and the load raises. `model.save` leaves the old or the new. |
| A dropped error of close leaves a torn file. | [Partly fixed](../archive/bugs/an-unclosed-file-is-confirmed-torn.md). |
| Only rank 0 loads, and reads an older checkpoint. | The script's. All start from rank 0's state, as promised, and no worker knows of the later one. A rollback makes the same calls. |
| A restart lacks unsaved counts, seeds and the lines after a save. | The script's. That state is in no file and no call. `Job` and the drill exist for it. |
| A warm start under a loop that resumes makes too few steps. | The script's. It loads a step and asks to go on from it, as a resume does. With the optimizer alone, `model.steps(n)` raises. |
| Lightning repeats batches after a resume. | [Fixed](../a-place-in-an-epoch.md). |
| A rank's own slice repeats samples on other workers. | [Fixed for lhotse](../archive/bugs/own-shards-resume-inexactly-on-other-workers.md), and otherwise open. |
| A stream with an unseeded order repeats samples. | No fix is possible. Its order died with its process, and its samples have no names. The loader warns. |
| Unequal micro-batches weigh alike. | The script's. It takes each one's mean and adds them before ringsum sees a gradient. A script that divides by all its frames makes the same calls, and must not be weighed again. |
| A script's sums include `DistributedSampler`'s padding. | The script's. It asked for that sampler, and its gradients count each sample once. `loader.samples` tells a spare batch. |
| With `own_ranks=True`, a sum covers one replica. | The script's. It sums over a group of PyTorch's that it has said is one replica. |

These verdicts are model-labelled.
