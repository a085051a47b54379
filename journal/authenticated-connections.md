# Authenticating connections from one secret

A job has a secret and nothing else: no authority, no host names, and clocks that may be wrong.

## The handshake

Both ends derive one Ed25519 key from the secret and accept only that key, in TLS 1.3 with raw public
keys. Certificates would have added a generator and validity dates, for nothing. A password check
inside anonymous TLS would have been a protocol of our own. Neither was built.

A handshake costs 0.43 ms for both ends together (1,000 in a row, on one thread of a busy machine).
The secret is not stretched, so whoever can reach a listener can test guesses offline: it must be
long and random.

In TLS 1.3 the client finishes before the server has checked it. So the listener sends one byte once
it has accepted, and `connect` waits for that. A caller never holds a connection that the listener
has dropped, and `connect` can dial again if the listener hung up on it.

## Strangers

Handshakes in progress hold descriptors, so there are at most 512, and at most a quarter of the
process's limit. With a bound and a timeout alone, idlers starve a real peer: with eviction switched
off, the test's peer had not got in after 20 s. Evicting the oldest at once would hit real peers when
a thousand dial together. So the grace depends on what the caller has shown. A real client's first
message carries a server name derived from the secret, which earns 1 s. Anyone else has 20 ms, and
only while the listener is full.

| ahead of a real peer in the backlog | its wait (one run) |
|---|---|
| 4,000 idle connections | 0.25 s |
| 4,000 that stop halfway through their hello | 0.24 s |
| 4,000 replays of an overheard hello | 7.2 s |

The last row was enough to stop a recovery, so [a name now counts once](archive/bugs/replayed-hello-stalls-recovery.md).

## What failed

A replay of a whole recorded connection was never accepted, but it was not hung up on either. The
records that arrived together with its hello lay unread until the timeout. The listener now processes
them at once (`ba0fc90`).
