# An agent without a secret dials beyond loopback

**Fixed.**

**Found by.** A check of the guards against the documents.

**How it showed.** With no `RINGSUM_SECRET`, `ringsum run --hosts` writes to a store beyond loopback and runs its command, though its workers are refused.

**Cause.** `Board` passes the default secret on as if the user had given it.

**Fix.** The default serves only for the key's tag, and the core is told that no secret was given. The same mistake stood in what an agent leaves for `ringsum status`. The addresses that etcd itself lists for its members now pass the guard too.

**Cost.** None.

**Test.** `test_an_agent_without_a_secret_dials_no_store_beyond_loopback`.
