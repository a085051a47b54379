# `save_model()` writes nothing in a folder that two such calls have filled under another name

**Fixed.** A tester of [the same fix for `save_pretrained`](an-export-is-passed-over-after-save-model.md) found it. It is older than that fix, which is no worse.

**How it showed.** With no fault, and no step in between, a script called `save_model("first")` twice, moved, copied or linked that to `final`, changed the weights, and called `save_model("final")`.
The job exited 0 with the earlier model there, in each of the three ways. After one call it has the new one.

**Cause.** `LoneSaves.save` counts turns by the folder's name, so the mark that came along passes for a later save's, and `_is_done` accepts it.

**Fix.** A writer takes no mark of its own process for a later save's, as in `export`. A successor of a writer that dies just there still would. Nobody has attacked this yet.

**Test.** `test_save_model_writes_where_a_model_that_was_saved_twice_was_moved`.
