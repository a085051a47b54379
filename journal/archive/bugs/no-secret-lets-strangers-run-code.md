# With no secret, a stranger ran code in a worker

## How it showed

On loopback, another user started a job of our name first, and `init_process_group()` unpickled what
it published. A worker on a fleet that had forgotten `RINGSUM_SECRET` did the same for anyone who
could write to its etcd. The doctor said that no secret would do.

## Cause

Keys were derived from the empty string, so everyone had them. Only listening was refused beyond
loopback, and set-up reads from the network before it listens.

## Fix

No key is derived from an empty secret. A process with none takes a random one from
`~/.ringsum-secret`, or from `/tmp/.ringsum-secret-<uid>` if the home folder cannot hold it
(`crates/secure/src/own.rs`). It is linked into place whole, checked for its owner and mode on the
open descriptor, and never removed. Not `/dev/shm`, which systemd empties at logout.

With that secret, or a short one, a store beyond loopback is refused before it is dialled, and so is
advertising such an address. The doctor warns of a short secret on loopback.

## Test

`tests/test_secrets.py`.

## Cost

Processes of different users, or with different home folders, need `RINGSUM_SECRET` even on one
machine. So does a job on one machine whose etcd is on another. What an older version left in etcd
with no secret is refused: use a new job name.

## Attack

Eight processes that raced in an empty home folder left one file. An empty file, a pipe, a link, a
folder and a file that others can read were each refused, with an error that names it.
