# Guesses at a secret can be tested offline

**Fixed** for one who only reaches a listener. One who overhears a handshake, or reads etcd, can still test guesses.

**Found by.** A reading of the code.

**How it showed.** Whoever reaches a listener can test guesses at the secret offline, so it must be random.

**Cause.** A listener showed every caller a public key that comes from the secret, with no stretching. See [the design](../../authenticated-connections.md).

**Fix.** A caller's first message already has a ticket that is signed with the secret. One whose ticket is wrong is now shown a random key, so each guess takes a connection.
A worker with a wrong secret still sees a foreign key, and gets the same error as before.

Stretching was the other way. It only slows the guesses, and it changes every key: a worker of 0.2.0 would be refused for its secret and not for its release, and what that release left in etcd would keep a job from its name.

**Cost.** One more key pair for each listener. The wire is unchanged.

**Test.** `a_caller_without_a_ticket_is_not_shown_the_key_of_the_secret`.
