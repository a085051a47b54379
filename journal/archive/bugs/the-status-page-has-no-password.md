# The status page has no password

**Ended since.** [Openings now take the secret](../../openings-take-the-secret.md), and the page always asks for its password. The account below is of the time before.

**Fixed** beyond loopback.

**Found by.** A reading of the documents.

**How it showed.** `ringsum status --serve` shows the job's status to anyone who reaches its port.

**Cause.** The server has the secret, and asks its own callers for nothing.

**Fix.** Beyond loopback the server needs a secret of 16 characters, as every listener does, and asks for a password that is made from it.
The password is not the secret, since HTTP is in the clear, and it is the same at each start, so Prometheus can keep it. On loopback it asks for none, as the documented tunnel needs.

**Cost.** A Prometheus that scrapes it from another machine needs `basic_auth`.

**Test.** `test_the_status_page_names_no_worker_to_one_who_lacks_the_secret` and `test_the_status_page_stays_on_loopback_without_a_secret`. `test_the_status_page_names_no_worker_to_another_user_of_the_machine` is expected to fail.
