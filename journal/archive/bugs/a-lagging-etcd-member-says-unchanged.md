# A lagging member of etcd says that a key is unchanged

**Fixed.**

**Found by.** A reading of the store's client.

**How it showed.** With the two other members dead, the third still answered `is_at`. An agent asks that to learn whether its roster has changed, so it could act on an old one.

**Cause.** etcd serves a transaction from one member's own copy, unless it has a read in it.

**Fix.** The transaction counts the key.

**Cost.** The call now takes a majority's round trip, as a read does.

**Test.** `a_member_without_a_majority_does_not_say_that_a_key_is_unchanged`.
