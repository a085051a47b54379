# `save_pretrained` wrote nothing in a folder that `save_model()` had filled under another name

**Fixed**. It came with [the fence of `save_pretrained`](what-a-callback-exports-is-not-confirmed.md), and a tester of that fix found it.

**How it showed.** With no fault. A script called `save_model()`, moved, copied or linked that folder, and saved a merged model there. It got a warning, the earlier model, and exit 0.

**Cause.** Turns are counted by the folder's name, so the mark that had come along looked like a later save's.

**Fix.** A mark says which process finished it, and an export takes the latest turn that its own process finished there. One that another worker finished in that step still stops it, with the warning.

**Test.** `test_save_pretrained_writes_where_a_saved_model_was_moved_copied_or_linked`.

**Cost.** A mark holds a few more bytes.

**Attacked.** Exports into a copy, and into that once moved, held, as did five sharded exports of three sizes over each other. [`save_model()` itself has this bug](save-model-is-passed-over-in-a-moved-folder.md).
