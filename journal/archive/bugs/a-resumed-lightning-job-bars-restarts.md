# No worker could restart in a resumed Lightning job that validates

Nothing was lost, but the job went on without each worker that died, until too few were left.

## How it showed

In the check of the promises (`saves`, seed 587479585). The job had resumed from a checkpoint, and its `validation_step` logged with `sync_dist=True`. Rank 0 was killed. Ten of its
restarts raised `CallMismatch`, which blamed the script, and none got back. Two of three runs like this one showed it again:

```sh
.venv/bin/python tests/promises run saves --seed 2 --set script=lightning --set validates=true --set deaths=1 \
    --set clears=false --set requeues=false --set steps=90 --set 'faults=["kill"]'
```

## Cause

Lightning skips its sanity check after a resume, so the first workers made no call there. A restarted worker restores no checkpoint, and so runs the check. The log of the set-up has no answer for its gather.

## Fix

The length of the first workers' check, which is 0 if they skipped it, is an answer of the set-up, and a restart makes a check of that length. Lightning does not skip it after every resume, so
`ckpt_path` would not have told. The mirror case, a fresh job's restart that finds a checkpoint, already ran the check, since it restores nothing. It now does so even if the script turns the check off
where it finds a checkpoint.

## Test

`test_a_restart_runs_the_sanity_check_only_if_the_first_workers_did` in `tests/pytorch/test_lightning_faults.py`. Both resumed cases raised `CallMismatch` without the fix.

## Cost

One more small collective in the set-up.

## Attacked

With a resume from an epoch's end, a kill of rank 0 inside the check, and `num_sanity_val_steps=-1` on two and three workers. Each restart got back, and all ended with the same weights. A second `fit()` is refused, as before.
