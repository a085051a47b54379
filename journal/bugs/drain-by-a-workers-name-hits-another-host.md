# A drain by a worker's name hits another host

**Fixed.**

**Found by.** A black-box check of the launcher and the fleet at 02a09384.

**How it showed.** `drain w2 --now` killed the wrong host under `--processes 2`, and so did `drain w0` among hosts called w1 to w4.

**Cause.** Names were computed as if each host had `--per-host` workers, and the search went on with the host that it had found as a worker's name.

**Fix.** In one process group, `drain` and `hosts` ask the ring. The search stops at the first match.

**Cost.** None.

**Test.** `test_drain_finds_a_workers_host_though_hosts_have_names_like_workers`, `test_drain_and_hosts_ask_the_ring_for_the_workers_of_one_process_group`.
