# A full disk ends the coordinator

**Fixed.**

**Found by.** A review of the checks of `Job`, which restart a coordinator that has ended by itself.

**How it showed.** On a disk of 8 MB, a coordinator that was restarted while the disk was full exited at once. One whose log lay on that disk refused every write.

**Cause.** A start required a write to the table. And `eprintln!` panics if it cannot write, which came just before the coordinator let go of its disk.

**Fix.** A restart on a full disk serves from memory, empty. A first start there is still refused. No message can panic.

**Cost.** That restart forgets what the table held, as one without a disk does.

**Test.** `test_a_coordinator_serves_and_restarts_though_its_data_and_its_log_have_a_full_disk`.
