# Known issues of the codec and the residuals

Verdict 1: the right result, or an error before any damage. 2: plain DDP does the same. 3: still open. The verdicts are model-labelled.

| id | issue | verdict | evidence |
|---|---|---|---|
| W4 | a step that the script throws away comes back | 1 | `test_a_discarded_step_is_written_off_aloud_and_never_delivered`, and the rest of its file for late and dead workers. A large spike needs no call: `test_a_large_spike_that_the_script_skips_in_silence_does_not_come_back`. |
| W42 | a weight whose gradient is zero on all moves | 1 | `test_pruned_rows_columns_and_single_weights_stay_as_they_were`, `test_what_is_zero_on_all_sums_to_zero_though_a_residual_and_a_holdback_lie_there` |
| L47 | an interrupted leave repeats its flush | 3 | [No fix was tried](../bugs/an-interrupted-leave-repeats-the-flush.md). It costs time, and no answer is wrong. |
| L48 | a write-off is announced for a step that never counted | 3 | It is as meant. A dead worker's file cannot tell whether its last step committed, so the next run announces the possible loss. |
| L49 | a mild spike before step 100 is flushed late | 1 | `so_it_is_across_the_hundredth_step_with_a_view_change` |
