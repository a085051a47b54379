# With a member of etcd down, a wrong certificate authority is named late or never

**Fixed.** A fix caused it.

**Found by.** An independent attempt to break the latest fixes.

**Cause.** A later failure overwrites the reason.

**Fix.** The error names a distrusted member beside the last failure. It can take a call's 4 s to come, since another member may yet answer.

**Test.** `test_a_bad_certificate_is_named_though_the_other_member_is_down`.
