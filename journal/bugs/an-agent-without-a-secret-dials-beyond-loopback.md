# An agent without a secret dials beyond loopback

**Open.**

**Found by.** A check of the guards against the documents.

**How it showed.** With no `RINGSUM_SECRET`, `ringsum run --hosts` writes to a store beyond loopback and runs its command, though its workers are refused.

**Cause.** `Board` passes the default secret on as if the user had given it.

**Fix.** None has been tried. The default should serve only for the key's tag.

**Test.** `test_an_agent_without_a_secret_dials_no_store_beyond_loopback` is expected to fail.
