# A firewall that refused ended a joiner, and took a short view from members that lived

**Fixed.** Two other fixes had caused it.

## How it showed

A firewall refused a worker's calls to a healthy member. One that [had yet to be admitted](a-restart-waits-for-a-killed-job.md) failed after 5 s, with "every member of the job has died". One outside a short view [took it over](short-view-loses-its-last-member.md) after 3 s, and so evicted that member between two of its collectives. Before those fixes both waited for the firewall.

## Cause

Both took refusals for death, though the member was reading the store all along.

## Fix

Such a worker leaves a challenge beside the view, as newcomers do. Refusals count only while that one challenge stands, and not while the store is out of reach.

## Test

`test_a_joiner_outlasts_a_firewall_that_refuses_it_while_the_members_live` and `test_a_short_view_is_not_taken_from_a_member_that_lives_behind_a_firewall`. The simulator's look-up leaves no challenge, so it still tries taking over from the living, which must be safe.

## Cost

Two writes to the store every few seconds, for each worker that is refused. A joiner that has lost both the members and the store waits out `quorum_timeout`, as it used to.
