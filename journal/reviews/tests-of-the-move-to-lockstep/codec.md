# Tests of the codec and the residuals after the redesign

`test_sums.py`, `test_flushes.py`, `test_residual_files.py` and `test_bypass.py` moved to `tests/core`.

| test | change | reason |
|---|---|---|
| `test_a_frozen_rank_0_is_waited_for` | removed | No rank is spared. The test beside it bypasses a frozen `w0`. |
| `test_a_spike_that_a_numpy_script_skips_does_not_come_back` | now `test_a_large_spike_that_the_script_skips_in_silence_does_not_come_back`, with the same workload | It was expected to fail, and passes. |
| `so_it_is_across_the_hundredth_step_with_a_view_change` | no longer expected to fail | It is fixed. |
| `test_a_residual_waits_while_its_gradient_is_absent_and_drains_when_that_is_zero` | an empty residual after nine steps, for any change after one | Zeros sum to zero until the whole gradient has been zero eight times. |
| `test_only_the_step_after_a_spike_carries_more_bytes` | now `test_only_one_step_of_a_spike_carries_more_bytes`, with spikes of 1e6 and 12 | A large spike's bytes come in its own step. |
| `test_embedding_rows_that_no_worker_touches_do_not_drift_under_adamw` | no movement, for a bounded one | Its bound was a multiple of zero. |
| `a_flush_delivers_what_the_spike_left`, `a_joiner_that_loads_the_state_after_a_spike_flushes_too` | a fall in place of a spike, and renamed so | A large spike leaves nothing to flush. |
| `a_mild_spike_is_flushed_once_and_at_8_bits`, `so_is_a_spike_of_350_times` | spikes of 12 and 55, for 30 and 350 | The larger ones have outliers. `no_spike_of_any_size_or_extent_leaves_a_large_error` covers those. |
| `kernels_match_the_plain_definition_at_every_width_and_length` | 0.5 is added to its whole numbers | A zero would select the sparse form. |
| `every_build_gives_the_same_bits` and the two tests that share its transcript | three more steps with zeros, and new digests. A sparse message's bytes are left out, but its residuals and sums are not. | Those bytes depend on where chunks are cut. |
| `test_leftovers_are_named_with_a_command_that_removes_them_and_nothing_else` | its dead job ends after the live one has started | A start removes a dead job's files. |

## A second reader's verdict

A model that wrote none of these changes compared the tests with ace43432's, so this is model-labelled.

- **The transcript was weaker, and is restored.** Sparse messages were compared across neither builds nor instruction sets. Now only the test of cuts leaves them out.
- Draining after nine steps, and the wide step of a large spike, follow the new design. Both tests are as exact as before.
- Spikes of 30 and 350 times no longer have their bytes pinned at 8 bits. That went with the mechanism, and `docs/accuracy.md` gives the new cost.
- The frozen rank 0 went with its mechanism. The others are as strict, or stricter.
