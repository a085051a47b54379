# SIGTERM kills a `tee`, and with it the save

**Fixed.** An independent check on real processes found it at a7a2fd91.

**How it showed.** Under `bash -c 'python train.py | tee log'`, the script's next `print` raised, and 40 steps were not saved.

**Cause.** The launcher signalled the whole process group.

**Fix.** It spares what reads, through a pipe, from a process that has joined or handles SIGTERM. **It stays open** under a scheduler that signals every process, for a named pipe, and for a shell that captures the output, which has an expected failure. Sparing that shell would let it run its next command.

**Cost.** None.

**Test.** `test_a_script_can_print_into_a_pipe_while_it_saves`.
