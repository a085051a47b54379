# The doctor passed an etcd that was over its quota

**Fixed** for the doctor, and **open** for the error of `join`. Found by a tester of the operator's tools.

**How it showed.** Under etcd's NOSPACE alarm no job could start, and `ringsum doctor` said "ok store" and exited 0.

**Cause.** It only read, and such an etcd still answers reads.

**Fix.** With etcd it also writes one empty key, and fails with etcd's own words if that is refused. The tester's script is OK.

**Test.** `test_an_etcd_that_answers_but_is_over_its_quota_fails`.

**Cost.** One key stays in etcd for each machine and job that a doctor has checked. A user who may only read now fails the check, as a worker would.

**Open.** `join` still times out with "the store has answered, but no worker of the job has", and does not name the refused write. By reading, the rendezvous drops that error at its next good read. No fix was tried.
Expected to fail: `test_a_join_that_times_out_on_a_full_etcd_says_so`.

**Attacked**, on three real members: before, during and after a job, with a wrong, a new and no secret, eight doctors at once, and one member paused or dead. No fault was found, and the job ended well. With no quorum it fails in 5 s. TLS and etcd's users were not tried.
