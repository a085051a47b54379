# A save was confirmed while its function was still writing in the background

**Fixed.** A tester suspected it from the code, and a developer showed it with two workers as separate processes.

**How it showed.** The function wrote one file of a folder, and returned a handle of the work that would write the other. With a `torch.futures.Future`, an `AsyncSaveResponse`, a list of futures,
`Executor.map`, a thread or a `Popen`, all confirmed the save, and the second file never came.

**Cause.** Only an object with `.result` was waited for. The check for open files sees none between two files, or in another process.

**Fix.** `awaiting.py` waits for each of those that can report a failure. It refuses threads, processes and coroutines. By reasoning, work whose handle is not returned,
or is of some other class with no `.result`, is still caught only if it has written nothing, or has a file open.

**Test.** `tests/test_background_saves.py`.

**Attacked** by a tester of the fix, with two workers as separate processes, against d4c1f8fa. These save whole, as before: `subprocess.run`, a `Popen` that has ended, `asyncio.run`, `futures.wait`, `dcp.async_save`, and a tuple of arrays, a dict and a file.
`map_async` and `Executor.map` were half written, and are now whole. A dict of futures fails the save, as before. To return a list of a million numbers costs 2 s.
**A pool's `imap` was still confirmed half written**, though the documents now promised a pool's results. It is awaited too, and is a case of those tests.
**Open:** a function that returns a thread which it has joined used to save, and is now refused. That is loud, and rarer than to return a running one, so the fix stays. `test_a_function_may_return_a_thread_that_it_has_joined` is expected to fail.

**The wait for `imap` was attacked** by a tester of that mend, with two workers as separate processes, against d4c1f8fa. An `imap` that was read to its end, or whose pool was joined, saves whole as before. One whose task raised was confirmed half written, and now fails the save on both.
**Open:** the end of a pool's `with` block kills its work, so a `map_async` or `imap` that is returned from inside it never ends. The writer hangs, even past a `timeout` of 5 s, the other worker raises, and the last checkpoint stays.
That script is wrong, and at d4c1f8fa it replaced the checkpoint with half of one and exited 0, so the fix stays. `test_a_save_fails_if_it_returns_the_result_of_a_terminated_pool` is expected to fail.
