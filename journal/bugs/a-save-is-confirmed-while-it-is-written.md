# A save was confirmed while its function was still writing in the background

**Fixed.** A tester suspected it from the code, and a developer showed it with two workers as separate processes.

**How it showed.** The function wrote one file of a folder, and returned a handle of the work that would write the other. With a `torch.futures.Future`, an `AsyncSaveResponse`, a list of futures,
`Executor.map`, a thread or a `Popen`, all confirmed the save, and the second file never came.

**Cause.** Only an object with `.result` was waited for. The check for open files sees none between two files, or in another process.

**Fix.** `awaiting.py` waits for each of those that can report a failure. It refuses threads, processes and coroutines. By reasoning, work whose handle is not returned,
or is of some other class with no `.result`, is still caught only if it has written nothing, or has a file open.

**Test.** `tests/test_background_saves.py`.
