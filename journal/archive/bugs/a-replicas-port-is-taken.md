# A replica's port can be taken on another address

**Fixed.**

**Found by.** A run of the tests under load, whose harness had the launcher's mistake too.

**How it showed.** `init_process_group` failed with `EADDRINUSE`. What held the port was not seen.

**Cause.** The port was reserved on 127.0.0.1 alone, and PyTorch's store listens on every address.

**Fix.** It is reserved on all of IPv4's.

**Cost.** None.

**Test.** `test_no_socket_of_another_address_can_have_a_replicas_port`.
