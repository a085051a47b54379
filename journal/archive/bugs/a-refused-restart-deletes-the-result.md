# A restart that the store refused deleted the job's result

**Fixed** for what looks like a save, as while the store is down.

**How it showed.** A tester of operations restarted rank 0 with a stale password, another secret or none. Its set-up cleared the folder, its `join` then raised, and the others exited 0 with no result.

**Cause.** `keeping.py` took a refusal to mean that the job had ended.

**Fix.** A refusal is no answer. The line waits, since the refusal may pass, and then raises `JoinError`.

**Test.** `test_a_restart_that_the_store_refuses_deletes_no_save`.

**Cost.** A script that has its coordinator in the environment, its secret in a keyword, and destroys a checkpoint before it joins, must set `RINGSUM_SECRET`. The error says so.

**Attacked** by reading, and by its test on busy cores. Nothing was found.
