# A host of an ended launch sums in the next

**Fixed.** An independent check on real processes found it at a7a2fd91.

**How it showed.** Hosts ran `--launch pretrain && --launch tune`. One rebooted, took a seat in tune, and ran pretrain there: the sum was 1002, for 3.

**Cause.** The rules seated any agent with the same `--per-host`, and the roster remembered one ended launch, without its name.

**Fix.** `Roster.is_of` decides whose agent it is. The roster keeps the name, commands and code of the last 32 launches. A launch with no name is known by its command.

**Cost.** Hosts that have different commands need `--launch`. The roster has a new key, so agents of 0.2.0 do not see it.

**Test.** `test_a_host_that_repeats_an_ended_launch_takes_no_seat_in_the_next`, in `tests/launch/test_launches_in_a_row.py`.
