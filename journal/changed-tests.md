# Tests that were changed, and whether they are as strict

Each was judged by someone who did not write the change. The first three passed 20 runs in 20.

| Commit | Why it changed | Verdict |
|---|---|---|
| Have the test of a skipped leaver read its residual only after the commit has landed | It read the residual of the step before. | As strict: one wait, and the same assertions. |
| Stall a late worker only after a step that had all three | A third worker that was late sat out the step. | As strict: the same four steps, counted from the stall. |
| Have the forecast's test count the chunks' bytes, and not the pings of a slow machine | Pings grow with waiting. | **Weaker:** `bytes_sent` had lost its upper bound. It is back, at 2% and 0.5% a second for pings. |
| Limit a differential run's time without progress, and not its time in all | 14 planned restarts could take the whole 90 s. | **Weaker:** every step could take 89 s. A run has 90 s in all again, and 30 s more for each planned restart. |
| Give the test of a signalled launcher the 3 s of grace that were the default | The default is now 30 minutes. | As strict. |
| Have the oracle demand zeros that move nothing in a step without members, where it demanded None | `.grad` is now zeros there. | As strict: it demands exact zeros, and weights that do not move. |
| Have the test of a bare optimizer save it in the loop that it resumes | An optimizer from another loop is now refused. | The same assertions, but **the old case was left untested**. `test_a_bare_optimizer_that_was_saved_outside_any_loop_brings_its_step` now has it. |
| Tell the differential record that an optimizer's ringsum_stop is ringsum's own, as its step is | DDP's checkpoint has no such key. | As strict: only the new key is left out. |
| Expect zeros, and not None, from a step with no member | None crashed ordinary scripts. | As strict for the new rule, with `test_a_step_without_members_gives_zeros_that_move_nothing`. That covers only PyTorch's own optimizers. |

The three changes that make a test strict again were written by the same judge, and nobody else has
checked them yet.
