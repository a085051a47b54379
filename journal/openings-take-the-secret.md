# Whatever ringsum opens or stores takes the secret

## The problem

Three openings took no secret. Whoever could read etcd saw [the workers' names and addresses](archive/bugs/etcds-values-are-readable.md). Any user of the machine could read [the status page](archive/bugs/the-status-page-has-no-password.md).
And importing an integration opened [PyTorch's store](archive/bugs/an-integration-opens-a-store-to-strangers.md) to the network. The page now always asks for its password.

## etcd

Values are encrypted with ring's ChaCha20-Poly1305. The nonce is an HMAC of the value, so a view that has not changed gives the same bytes, and is not written again. A value in the clear is still read.

The view, the run's note and the rendezvous's host [must keep their first bytes](releases.md). So each has its old outline, with no name, rack or address in it, and then the whole value encrypted.

| option | verdict |
|---|---|
| Encrypt each value whole | An older release would be told for ever to choose another name, and no new secret could follow a finished run. |
| Put the ciphertext after the guarded envelope | An older release's challenge rewrites the envelope, and would cut it off. |
| Give the outline's members an address that refuses | An older release takes refusals after a leave for the run's end. The broadcast address passes for silence. |
| **An anonymous outline, and the ciphertext inside the envelope** | Chosen. An older worker waits for the run, and names its release. |

A new secret follows a finished run once its members have gone, and must knock to learn that. So a member that closes, and is not leaving, writes the ring's addresses in the clear. Agents' rosters have a new key, since an older agent would fail on an encrypted one.

## PyTorch's store

Rank 0 now serves the embedded coordinator at `MASTER_PORT`, and a `Store` in Python calls it.

| option | verdict |
|---|---|
| Open no store, unless a variable asks for PyTorch's | Each job with `replica=` would need an edit, and would then be as open as before. |
| A tunnel to PyTorch's store on loopback | Other users of each machine could still call it. |
| Keep the keys in the job's own store | Nothing deletes them, and a Gloo group of N ranks makes N² reads. |

NCCL has not been run on it. Its monitor polls the store from a native thread, which would need the GIL as Python exits, so `TORCH_NCCL_DUMP_ON_TIMEOUT` defaults to 0 there. A script that makes its own group keeps PyTorch's store.
