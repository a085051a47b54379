# A fork between `accept` and its mark leaked a connection

**Fixed.**

**How it showed.** It had been reported, and is now reproduced: of a thousand children of a process that was accepting connections, some held one.
Its peer would take that worker's death for silence.

**Cause.** A socket was made, and then marked to be closed in children. Another thread could fork between the two.

**Fix.** `between_forks` covers both, for `accept` and for new sockets, and `fork` waits for it.

**Test.** `test_a_child_has_no_connection_that_was_being_accepted`.

**Cost.** A fork may wait for a system call, and a new connection for a fork. A residual's file is still opened and marked in two steps, since a
fork must not wait for a disk; if a child keeps it, a restart works from a copy.

**Attack.** Its test was repeated under load. No variant was run.
