# A store client that fails over in time

When etcd's leader and a worker die together, the job has 8 s to commit again. Timings here are from
etcd 3.4.23 with default settings, three members on loopback, on a machine with other work on it.

## The library

`etcd-client` generates its messages at build time, and so needs `protoc`, as would everyone who runs
`pip install .`. At first we numbered the fields of our four calls by hand, in 122 lines. Now `protox`, a
compiler in Rust, generates them from etcd's own definitions, and `cargo build` is still all that it takes.
The price is 1,243 lines of those definitions in `third_party/`.

## Late requests

A silent member looks like a slow one, and a follower holds on to a write that it has passed to a
dead leader. A short timeout would fail every call on an overloaded store, and a long one would use
up the 8 s. So nothing is given up early: every 0.5 s a copy goes to the next member, and the first
answer wins. From the fault to a finished read and swap, 10 trials each:

| the leader is | median | worst |
|---|---|---|
| killed | 1.2 s | 2.4 s |
| frozen | 1.5 s | 3.5 s |

A swap that was sent twice can lose to its own first copy. Reporting that as "lost" is a lie, which
the test with racing clients and dying leaders catches. So after a repeated swap the client reads the
key, and answers "won" if it finds its own write there, and otherwise "unknown".

1,000 clients that connect and read 50 kB at once are all served in 0.10 to 0.12 s by etcd without
TLS, and in 0.18 to 0.27 s by the embedded coordinator, handshakes included (three runs each).

## Versions are random

etcd's revisions start again when it loses its disks, so a swap based on a read from before the loss
could succeed on a different value. Instead each write carries a random version at the front of its
value, and a swap asks etcd whether the value sorts between those bytes and their successor. The same
version is how a client knows its own write. A signature from the job's secret covers key, version
and value. It does not stop someone who can write to etcd from deleting a value or restoring an old one,
which [is noticed in another way](an-old-etcd.md).

## What failed

**Copies swamped the password check.** In `2062dde` each copy of a request logged in by itself, and
etcd checks passwords with bcrypt. 300 clients on 6 cores took 25.3 s to get in. With one login that
all of a client's requests share, and that outlives them, they took 3.9 s (one run each). That cost
still falls on a recovery whenever tokens have expired, so a large fleet should use client
certificates rather than passwords.

**A missing client certificate looked like an outage.** With tonic's own TLS the error was "broken
pipe", since in TLS 1.3 the refusal comes after the handshake. The client now makes the TLS
connection itself, and listens for etcd's first bytes before it writes (`0bcedff`).

## Filling etcd

By default etcd keeps every old value, and takes no write beyond 2 GiB. These were measured with 256 workers on etcd 3.4.23, as its bytes in use.

| | writes | bytes |
|---|--:|--:|
| a start | 5 | 45 kB |
| 20 s of healthy steps | 0 | 0 |
| a change of ring, as the mean of ten | 2 | 27 kB |
| a close | 50 | 8 kB |

So it holds about 79,000 changes. A machine lost each day writes 20 MB a year. The worst lasting case is a worker that is evicted and admitted every minute, which fills it in four weeks.

We at first did not compact, and [now do so only near the quota](archive/bugs/a-jobs-own-writes-fill-etcd.md). That drops the history of every user of that etcd. Members read `/metrics` every 2 s anyway, so the ring's first
member warns from half of the quota, and at each further tenth. So does the doctor. In that worst case two weeks are then left.

No recent etcd could be run: Debian has 3.4.23, and conda-forge 3.4.16. The documented user was tried on 3.4.23, and 3.5.28's hidden member list still only through a proxy. etcd's issue 21663 says that 3.5.29 lists
members again. Reading our code for it showed that each refused list cost a new login, so a client now asks once.
