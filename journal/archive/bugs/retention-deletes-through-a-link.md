# Retention deleted through a link

**Found by.** A review of the storage code, with a script on real jobs.

**How it showed.** A branch with links to another experiment's step folders emptied that one's `best` and `final`.

**Cause.** A folder was listed and emptied without asking whether it was a link.

**Fix.** A link is left, with what it leads to, and named.

**Cost.** A checkpoint that was moved away and linked back is never removed.

**Test.** `test_a_branch_removes_nothing_through_its_links`.
