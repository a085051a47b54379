# One etcd member's certificate stops workers

**Open.**

**Found by.** A trial on an etcd of three with TLS.

**How it showed.** An expired certificate on one member of etcd fails the `join` of each worker that dials it first, though the other members are healthy.

**Cause.** A bad certificate counts as `Denied`, after which the client tries no other member.

**Fix.** None has been tried. It could fail over, and deny only when most members do.

**Test.** `test_two_members_of_etcd_serve_while_the_thirds_certificate_has_expired` is expected to fail.
