# etcd can lose a write, with no sign, if one member has an old disk

**Fixed** for an old disk. Two stores behind one URL, and a snapshot of a member's memory, still show no sign.

**How it showed.** By reading, and later on a real etcd of three, where 22 steps committed with two different sums. Of members X, Y and Z, the leader Y commits a view with X
and answers. Y comes back with an older disk, is elected with Z or elects it, and X drops the entry, which it did not know to be committed. X and Z have
never restarted, so the older view is trusted. The other side of a cut among the workers then writes its own successor.

**Cause.** etcd lets a member with an old disk vote.

**What workers can see.** One that knows the lost view already finds the store behind it, and treats that as a store that forgot. Those of the other side
never saw the write, so for them no revision or view goes backwards. And a first view needs a majority of the ring in any case, but for a `min_workers`
of half or less, a collective's short view, or [refusals](../archive/bugs/refusals-while-the-store-forgets.md).

**A wrong proof that no fix was possible.** It said that afterwards etcd looks just as if Y had restarted with a good disk. That overlooked X, which still
holds the lost write. A reader counted X as a witness because it had not restarted, and never asked what it held.

**Fix.** A member is a witness of a value only if a read at that very member finds it. Two successors of one view would each need a majority of the same
processes, and no process holds both. Such a reader now doubts the store, so its side needs a majority of the ring.
Refusing a `min_workers` of half or less was the other way, and would have broken documented programs.

**What no client can see.** A member whose memory is restored has its old start time and its old value, just as if the write had never been made.
Two stores behind one URL each look, to those who reach them, like the only one.

**Test.** `a_member_that_does_not_show_the_value_does_not_vouch_for_it`. The trial on a real etcd now commits on one side only.
`one_side_of_a_cut_goes_on_though_etcd_loses_a_write_and_shows_no_sign` gives the protocol a store that shows no sign, and is still expected to fail.

**Cost.** One small request to each member whose metrics are fetched. None is on a step's path.
