# A rank 0 that restarts as its job ends deletes the result, and the job exits 0

This is the first report. [The fix, and what it leaves open](a-restart-after-the-end-deletes-the-result.md), came later, and the scene below now passes.

## How it showed

In the check of the promises. A Lightning script's set-up had rank 0 call `shutil.rmtree(out, ignore_errors=True)`. That rank was killed at the last step, and
restarted at once. The others saved the result and closed. The restart then deleted the result and every checkpoint, 0.3 s before the others exited 0 (`saves`, seed 372866371).
So it did after the others had raised `SaveFailed` on a full disk, and the next launch was refused for lacking the checkpoint (seed 307110437). The store was healthy in both. Four more runs lost files so.

It showed every time under `ringsum run --restarts 1`, which said that the job had succeeded, and exited 0:

```sh
.venv/bin/python tests/promises run scenes --set scene=restart_at_the_end
```

## Cause

As seen from outside: [the keeper](a-restart-deletes-a-save.md) spares a save only if a member answers. Once they have closed, a restart looks like a new job, whose set-up may clear its folder.
