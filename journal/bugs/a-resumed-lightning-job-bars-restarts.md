# No worker can restart in a resumed Lightning job that validates

**Open.** Nothing is lost, but the job goes on without each worker that dies, until too few are left.

## How it showed

In the check of the promises (`saves`, seed 587479585). The job had resumed from a checkpoint, and its `validation_step` logged with `sync_dist=True`. Rank 0 was killed. Ten of its
restarts raised `CallMismatch`, which blamed the script, and none got back. Two of three runs like this one showed it again:

```sh
.venv/bin/python tests/promises run saves --seed 2 --set script=lightning --set validates=true --set deaths=1 \
    --set clears=false --set requeues=false --set steps=90 --set 'faults=["kill"]'
```

## Cause

Lightning skips its sanity check after a resume, so the first workers made no call there. A restarted worker restores no checkpoint, and so runs the check. The log of the set-up has no answer for its gather.

## Left to try

A restart could run the sanity check only if the first workers did.

## Way round

`Trainer(num_sanity_val_steps=0)`.
