# SIGTERM closes the output of a replica behind a shell

**Fixed.** An independent check on real processes found it at a7a2fd91.

**How it showed.** Under `--processes 2 -- bash train.sh`, a `print` raised a second after the signal, and nothing was saved.

**Cause.** The replica's relay ended with its children, which were the shells.

**Fix.** After SIGTERM it relays for as long as a process that has joined lives.

**Cost.** None.

**Test.** `test_a_replicas_script_can_print_while_it_saves_though_its_shell_has_died`.
