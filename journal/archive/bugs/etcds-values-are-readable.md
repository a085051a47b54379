# etcd's values are readable

**Ended since.** [Openings now take the secret](../../openings-take-the-secret.md), and values are encrypted. The account below is of the time before.

**Open.**

**Found by.** A reading of the code.

**How it showed.** Whoever can read etcd sees the workers' names and addresses, and whoever can write there can stop the job.

**Cause.** Values are signed, and not encrypted.

**Fix.** None has been tried. Encryption would hide them. Only etcd's own users and roles can keep writers out.

**Test.** `test_etcd_names_no_worker_to_one_who_lacks_the_secret` is expected to fail. None shows the writing.
