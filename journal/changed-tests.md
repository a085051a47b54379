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

The three changes that make a test strict again were written by the same judge, and are
checked below.

## Saving, Lightning, and the tests that were made strict again

Judged by reading, by someone who wrote none of these changes.

| Commit | Why it changed | Verdict |
|---|---|---|
| Have the drill's sound script save by agreement, since a leader's own files are no longer sound | The rule for success changed. | As strict: the two tests that need a leader's own files put them back, with the same assertions. |
| Hold the differential test to the new rule: a leader's script declares its result, and rank 0 leads when idle | The same. | As strict for the new rule: the oracle still loads `final.pt` and compares it with DDP's. It now allows exit 70 after any long absence of a rank 0 that writes checkpoints, which is the rule's price. No script that it draws writes its final file under `is_leader` any more; `test_only_a_confirmed_save_stands_in_for_rank_0s` has that. |
| Have the tests that outlive rank 0 declare their result, since a leader's own file no longer counts as one | The same. | As strict: the old forms are kept where they tested the verdict, and must now fail. |
| Expect Lightning to evaluate a dead rank's samples too, where the test expected them to be left out | It expected the bug. | Stricter. |
| Have the test of SIGTERM wait until both workers know that their step committed, since one left alone waits for a quorum | It hung once under load. | The same assertions, but **a narrower timing**. The test is new in this round, and what it left out is the documented wait for a quorum, which a SIGTERM does not shorten. |
| Bound the bytes that are sent again in the forecast's test, with room for pings | See above. | As strict as the first form at both ends, but for 0.5% a second, where pings take 0.34%. |
| Limit a differential run's time in all again, with more for each planned restart | See above. | As strict without restarts. With them it is longer in all, and no longer without progress. |
| Test again an optimizer that was saved outside any loop | See above. | It only adds a test. |
| Take no reading of model.step for consent to a resume from another loop | A loop whose stop alone is counted from `model.step` is now refused. | An expected failure now passes. But **the old form was left untested**, and the test changed in the fix's own commit. It now demands the refusal; nobody else has checked that line. |
