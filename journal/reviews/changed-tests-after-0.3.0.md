# Tests that changed after 0.3.0

Each was read by someone who had not written the change. The verdicts are model-labelled, and come from reading.

| test | change | verdict |
|---|---|---|
| The codec's golden bits, digests and reference | The new format | As strict |
| Tests of draining, in Rust and Python | They ask for `drains`, which was the default | As strict |
| Any test with a model of up to 4,096 values and `compression=` | No edit, but it now runs at 8 bits | **Laxer**, where it exists. The accuracy tests are all larger. Models made inside tests were not listed |
| `test_open_costs.py`, `test_spikes.py`, `test_handing_over.py` | Every member must list a stale write-off | Stricter |
| `test_an_evicted_worker_leaves_without_coming_back`, and the script of a leaver that cannot replay | A leaver is not admitted again | As strict |
| The simulator's ledger, `cannot_restore` and `MissedCheckpoint` | They excuse less | Stricter |
| The simulator's `quorum` | It follows the one size | It had become laxer, and hid a bug. It now demands that each leaver lowers the size. It is stricter in all, but **laxer** in one clause: a job that began short may shrink by any amount |
| The simulator's `flush` | It excuses a leaver that waits for the store | **Laxer**: it trusts the product's own flag, and not the simulated store |
| `test_resuming.py`, `test_backups.py` | A hole below the newest checkpoint resumes | The old ones asserted the bug |
| `test_offers.py`, `test_job_survivors.py`, and the checker's J8 | A survivors' save counts as any other | The old ones asserted the bug |
| `test_private_logs.py` | Three workers pass, and two are expected to fail | Stricter |
| `test_job_manifests.py`, `test_job_objects.py` | They accept other evaluation data, and declare an object that gives copies | The same assertions, after a new refusal |
| `test_job_limits.py` | A script that fails on every batch ends the job in round 16, where it did by round 6 | **Laxer**, by design: the old rule ended jobs for scattered bad batches. The test pins the new round exactly |
| `test_job_accepted.py`, `test_job_ledger.py`, `samples_of` in `test_job_watching.py`, the checker of `Job` | Added cases, or new signatures | As strict, or stricter |
| `test_a_hung_worker_shows_its_stack_when_asked_and_by_itself` | Its hang was moved out of the loss | It was laxer, and has been put back |
| The agents' tests of a drain under `join`, and of a shrink in waves | They had expected success without some ranks | The old ones asserted the bug |
| The agents' tests of a second signal, and of the last Slurm job's launch | A deliberate change, with both sides pinned | As strict |
| `lockstep_training.py` | The reference under stock DDP exits at once after a barrier, since Gloo once aborted it at exit | As strict |
| `test_stock_feedback.py` | Stock PowerSGD trains in a child, since [it could abort the suite](../bugs/stock-powersgd-aborts-a-tests-process.md) | No assertion changed. This row alone had no second reader |
| `tests/upgrades/test_old_programs.py` | It expects 02a09384 to export a tied weight once | As strict, and wider |
| Expected failures that now pass | Their marks are removed | The same assertions, or more |
