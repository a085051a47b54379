# The tests that changed from 1314e3e6 to 531e7452

This covers 1314e3e6 to 531e7452. A model that wrote none of it read the differences, and ran nothing. The verdicts are model-labelled.
No existing fault test's limit, timing or seed changed.

## Less strict

| change | verdict |
|---|---|
| `test_a_whole_draft_of_a_preempted_run_blocks_no_later_save` was expected to fail, and now passes on a real small disk. | Its workload changed in the fix's commit, and it no longer saves through a ring. The case of a new name is still expected to fail. |
| `tests/quick_start` freezes PyTorch's objects and hides Triton. BLAS has one thread, and OpenMP's sleep. | Most scripts no longer end as a user's would, so a crash at the exit has fewer chances to show. Eight test functions keep a stock start. `test_importing_an_integration_patches_nothing` does not. |
| `benchmarks.wire --trace` | Its times now come from three traced steps, where they came from seven untraced ones. Compare only runs without it. |

## Stricter

| change | verdict |
|---|---|
| A restart's rollback, scripts that hang a step apart, and a probe just under the ring's pace | Each was expected to fail, and must now pass. The first also checks the step, and the second has one more seed. |
| P33 in the checker of sums | A missing write-off was excused, and now fails. |
| `make sick` | It also reads evictions from the log. Its goals are the same, but runs now go side by side, on four cores each. |
| `make simulate` | It has the same eight families, seeds and counts, and goes on past a failure. |

## As strict

| change | verdict |
|---|---|
| Nextest | Its two filters are complements, and `cargo test --doc` follows. A full check's log shows 71 and 350 tests in 28 programs, with none skipped. |
| The runtime and the store are not optimised for their tests. | No assertion changed. `a_steady_step_allocates_nothing_for_each_chunk` failed in the first full check. Its limit stayed, and the boxing of messages was reverted. |
| The simulator's speed-ups | Its checker is untouched. The heap of events was reverted with the boxes. |
| The simulator's allocator | Sound by reading: a class has one size and alignment, other layouts go to the system, and its lists need no destructor. Only the command uses it, so **no test reaches it**. A thread's lists leak when it ends. |
| Two plants of `benchmarks/planted.py`, and `scripts/plant-bugs` | The bugs are the same, where their code now is. One is new. |
| The rehearsal's bystanders | The same pattern, in a shared module. |
| The codec's `same_bits.rs`, and the plan's `routes.rs` | Their set-up moved, and their assertions did not. |
| The plan's costs, which its budgets test | One chunk now stands for all that travel alike. No test compares that with the whole sum. |
| The codec's `speed` example | It has heavier tails, checks checksums and adds up its threads' times, so old figures do not compare. |
| `scripts/try-gpu` | It names every file that has a CUDA test. Running out of time is a failure. |
| 16 processes of pytest, their order, `gc.freeze`, `importing_from`, `on_a_small_disk`, `spare_tensors: 0`, `scripts/install-python` | Set-up only. |
| `test_jobs_in_a_row.py`, the script of `test_saving.py`, and the unit tests of `losing.rs` and `acceptor.rs` | More cases, a shared set-up, and a release's new name. |
