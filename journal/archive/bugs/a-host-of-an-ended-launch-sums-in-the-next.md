# A host of an ended launch sums in the next

**Since then.** A host that gives its own ended launch again [is now refused](../../a-name-serves-one-job.md), and no longer exits with 0.

**Fixed.** An independent check on real processes found it at a7a2fd91.

**How it showed.** Hosts ran `--launch pretrain && --launch tune`. One rebooted, took a seat in tune, and ran pretrain there: the sum was 1002, for 3.

**Cause.** The rules seated any agent with the same `--per-host`, and the roster remembered one ended launch, without its name.

**Fix.** `Roster.admits` decides whose agent it is. A launch is known by its name and command, and the roster keeps those of the last 32, with their codes.

The first version let the hosts of a named launch differ in their commands. An independent attack broke it three ways. A drained host's next command took its old seat, which also made the next stage count as done. A late spare with
its own argument opened the launch again. And a host that came back during an export began the launch anew, alone, so that the others' next one was refused. Such a straggler now gives way, also as one of two hosts.

The second demanded one command of all hosts, which 0.2.0 had not. The roster now keeps each host's command, so a named launch can tell a host's own argument from its next stage. A host that reboots during an export ends with its launch. `tests/launch/test_whose_launch.py` has these cases.

**Cost.** Without `--launch`, all hosts must have the same command. A name and command that have ended run nothing until 32 other launches have, where one sufficed. The roster has a new key, so agents of 0.2.0 do not see it.

**Test.** `test_a_host_that_repeats_an_ended_launch_takes_no_seat_in_the_next`, in `tests/launch/test_launches_in_a_row.py`.
