# SIGTERM kills a `tee`, and with it the save

**Fixed.** An independent check on real processes found it at a7a2fd91.

**How it showed.** Under `bash -c 'python train.py | tee log'`, the script's next `print` raised, and 40 steps were not saved.

**Cause.** The launcher signalled the whole process group.

**Fix.** It spares what reads, through a pipe, from a process that has joined or handles SIGTERM. A shell that captures the output cannot be spared, since it would run its next command. So at the signal the launcher also opens the script's pipes for reading, and enlarges them to a megabyte (`test_a_script_can_print_while_it_saves_though_its_shell_captures_the_output`). A script that prints more then waits. A scheduler may signal `tee` before the launcher, so the launcher holds that pipe from at most 2 s after the script's `join` until 5 s after the reader's end.

**Cost.** After `| head`, a script gets its error up to 8 s later.

**Test.** `test_a_script_can_print_into_a_pipe_while_it_saves`, `test_a_script_can_print_though_a_scheduler_signals_its_tee_before_the_launcher`.
