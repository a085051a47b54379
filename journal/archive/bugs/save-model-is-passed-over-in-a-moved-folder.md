# `save_model()` writes nothing in a folder that two such calls have filled under another name

**Fixed.** A tester of [the same fix for `save_pretrained`](an-export-is-passed-over-after-save-model.md) found it. It is older than that fix, which is no worse.

**How it showed.** With no fault, and no step in between, a script called `save_model("first")` twice, moved, copied or linked that to `final`, changed the weights, and called `save_model("final")`.
The job exited 0 with the earlier model there, in each of the three ways. After one call it has the new one.

**Cause.** `LoneSaves.save` counts turns by the folder's name, so the mark that came along passes for a later save's, and `_is_done` accepts it.

**Fix.** A mark carries a checksum of the folder's path, and within one round only marks of the same path have an order.

The first fix had a writer pass over its own process's marks. **Its tester found** two ways round that, each with the earlier model at exit 0: the writer is killed and its successor accepts the mark, or
a paused rank 0 and the leader both write, so that the mark is the leader's. That mechanism is gone, here and for `save_pretrained`.

**Cost.** The mark's name has changed. Within one round, a stalled writer is not fenced by a save under another name that leads to the same folder.

**Test.** `test_save_model_writes_where_a_model_that_was_saved_twice_was_moved` and `test_a_successor_takes_no_mark_that_came_with_a_copied_folder_for_its_writers`. The tester's two scripts are OK.

**Attacked.** The order by the folder's name was read by a second tester, who reran the first one's two scripts and found nothing. No new case was run.
