# A restart that was behind when all members were killed waited for 300 s

**Fixed.**

## How it showed

It had joined, but had not been admitted. Its calls raised `StepAborted` until `quorum_timeout`, and the other restarts could not begin a new run without it.

## Cause

Only a worker that had no model yet gave up on members that did not answer. The killed leave no [note](../../bugs/a-restart-waits-for-a-finished-job.md).

## Fix

A worker that was never a member fails once every member has refused it for 5 s, which is when a new run may replace theirs. One that could [take over a short view](short-view-loses-its-last-member.md) stays.

## Test

`test_a_worker_that_has_yet_to_be_admitted_ends_soon_after_the_last_member`.

## Cost

A firewall that refuses such a worker for 5 s costs it a restart, if the members [cannot reach the store](a-firewall-passes-for-the-members-death.md) either.

## Attack

A firewall [ended a joiner whose ring was healthy](a-firewall-passes-for-the-members-death.md). The test failed in one run of eight: its member stepped on, so that the joiner might need a second copy, and then raised another error. The member now stands still.
