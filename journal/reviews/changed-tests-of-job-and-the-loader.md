# A review of changed tests

Someone who wrote none of these changes read every edit to an existing test in tests/job, tests/pytorch, tests/promises and tests/differential, from the redesign's last commit to afdc59d8. The verdicts are model-labelled.

**One test had become weaker, and is restored. The rest are as strict as before, or right to have changed.**

| change | verdict |
|---|---|
| The training judge weighs a worker by its batches' fullness, and no longer by its samples. | As strict. The tolerance is the same, and so are the ratios in a step whose workers have equally many batches. A share of fewer samples than micro-batches is no longer filled with copies. There the new weight gives each sample the same share, and the old one would not. Both of its plants are caught. |
| That checker's script, and the helpers of `test_loader.py`, `test_own_batches.py` and `careless_training.py`, give `spare_batches=True`. | Right. No assertion changed, and three new tests hold the refusal. |
| `released_checkpoints.py` gives it too. | Right, since the changelog has that upgrade step. The released files are unchanged. |
| W45's expected failure asked that all samples weigh alike. It now asserts that micro-batches do. | Right. The data guide already said so, a differential test shows the same under DDP, and the new assertion is of exact values. |
| W30's expected failure asked that a warm start make all its steps. It now asserts a resume, with a warning. | Right as a test, since the released guide promises that resume. **It does not show that the issue has gone.** A warm start from inside the same loop still makes fewer steps, and exits 0. Its differential test has DDP run `range(saved_step, n)`, which assumes the answer. |
| The test of a frozen replica lost its whole layout, in a commit that spoke only of the order of two reads. | **Weaker.** Both layouts run again. The change to its reads is right. |
| The test of SIGTERM signals one process of two replicas, where it signalled one of each. | As strict. The second signal raced with the job's exit. Now a process with no ring must cause the pause alone. Only the campaigns signal a first process alone. |
| The checker of `Job` runs replicas. No rule of its judge changed. | As strict for plain workers. With `fully_shard`, the rare parameter follows the step, and the clipping gathers its norm, both of which the replay needs. Its resets spare loopback, so no run breaks a replica's own Gloo connections. Its workers gather in each update, which may hide a race between a replica's processes. |
| Imports of `storage`, and a plant's arguments | No effect. |

The reviewer changed one rule of that checker too, as [the checks of the promises](../promise-checks.md#2027-01-08-job-on-replicas-and-its-orders) tell.
