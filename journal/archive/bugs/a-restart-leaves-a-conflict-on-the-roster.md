# A restart during the rendezvous could make all the workers give up

**Fixed.** The rendezvous' simulation found it, at seed 1707206952, after 206,952 others had passed. It was not shown with real processes.

**How it showed.** A worker was killed while the job was gathering, and restarted. Ten seconds after the last arrival, the waiting workers were refused with a conflict, though no two had one name. Nothing was lost.

**Cause.** The host first refuses a restart for having its predecessor's name, and forgets that conflict when the restart takes the predecessor's place. If it had dropped the predecessor in between, there was no place to take, and the conflict stayed.

**Fix.** The roster keeps the name that it refused, and forgets the conflict when that name is listed anew.

**Test.** `a_restart_settles_its_conflict_though_its_first_process_has_been_dropped`. That seed passes too.

**Cost.** If two workers are refused for their settings and only the later one is launched again with the right ones, the rest wait out `join_timeout`, in place of 10 s.

**Attacked** by a tester of the ring's last fixes, with three workers and the store as separate processes. Two live workers of one name, and one with another shape, still ended the rendezvous within 16 s.
After a restart, or a relaunch with the right shape, the others waited 14 s for the last worker, and stepped. The simulation's own schedule was not brought about.
