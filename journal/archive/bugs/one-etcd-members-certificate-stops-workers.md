# One etcd member's certificate stops workers

**Fixed.**

**Found by.** A trial on an etcd of three with TLS.

**How it showed.** An expired certificate on one member of etcd fails the `join` of each worker that dials it first, though the other members are healthy.

**Cause.** A bad certificate counts as `Denied`, after which the client tries no other member.

**Fix.** A bad certificate rules out only its member. The call is denied if no member answers and most have been ruled out.

**Cost.** A wrong authority is named 50 ms later for each further member.

**Test.** `test_two_members_of_etcd_serve_while_the_thirds_certificate_has_expired`.
