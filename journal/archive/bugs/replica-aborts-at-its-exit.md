# A replica's process aborted at its exit

**Fixed**, as far as we could reproduce it. The one report kept no output.

**How it showed.** Once, in a test. It did not come back in 24 short jobs under load. With Gloo's threads at the idle
priority, a sharded script that ends straight after a collective died of SIGABRT, with "terminate called without an
active exception". So did the same script with no ringsum model in it.

**Cause.** A thread of Gloo's lets go of a collective's tensors after its caller has gone on, and needs the GIL for that.
Python ends such a thread once the interpreter is ending, and that aborts the process. `destroy_process_group()` would
wait for the thread, but FSDP and ZeRO keep their group.

**Fix.** At exit, `replicas/gloo.py` waits until those threads are idle, for 10 s at most.

**Test.** `a_process_does_not_end_under_a_thread_of_gloo` in `tests/pytorch/test_replica_habits.py`.

**Cost.** 20 ms at exit.

**Attack.** The change was only read, and its tests were repeated under load.
