# etcd can lose a write, with no sign, if one member has an old disk

**Given up.** It now ends aloud once both sides reach the store.

**How it showed.** By reading. The test gives the protocol such a store, and runs no etcd. Of members X, Y and Z, the leader Y commits a view with X
and answers. Y comes back with an older disk, is elected with Z or elects it, and X drops the entry, which it did not know to be committed. X and Z have
never restarted, so the older view is trusted. The other side of a cut among the workers then writes its own successor.

**Cause.** etcd lets a member with an old disk vote.

**What workers can see.** One that knows the lost view already finds the store behind it, and treats that as a store that forgot. Those of the other side
never saw the write, so for them no revision or view goes backwards. And a first view needs a majority of the ring in any case, but for a `min_workers`
of half or less, a collective's short view, or [refusals](refusals-while-the-store-forgets.md).

**Why no fix is possible.** Afterwards every disk, term, revision and start time in etcd is what it would be if Y had restarted with a good disk just
before it had stored the write. That is the restart of one member, which must cast no doubt, or a job with a low `min_workers` would end whenever a
worker died near one. Only giving up that promise would close this, and only for a reader that meets Y.

**Fix.** Of what followed: one of two rings of the same number [now ends](refusals-while-the-store-forgets.md).

**Test.** `one_side_of_a_cut_goes_on_though_etcd_loses_a_write_and_shows_no_sign`, expected to fail.

**Cost.** None.

**Attack.** Only read. The reason to give up is sound, and rests on keeping the promise about one member's restart.
