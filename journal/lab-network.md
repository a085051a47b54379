# The lab's network: nameless namespaces, and routing instead of bridging

The lab must set up 1,000 hosts in seconds, run beside other labs (the tests do), and leave nothing
behind even when it is killed outright.

## Named or nameless namespaces

`ip netns add` makes a mount that outlives its maker. Labs would need unique names, and someone to
sweep up after a SIGKILL. A namespace that is held only by a descriptor has neither problem: the
kernel removes it, with its links, queues and rules, when the launcher ends. `ip` accepts
`/proc/PID/fd/N` wherever it takes a name, and a child starts in the namespace of the thread that
made it, so no `ip netns exec` is needed either. The price is that `ip netns list` shows nothing, so
`ringsum lab` prints an `nsenter` command instead. We built only this one.

## Bridges or routers

The prototype, done before the code, used bridges. It found that dynamic ARP fails at 1,000 workers
and that a bridge holds 1,023 ports. Static ARP on one bridged subnet is an entry for every pair: a
million. With a router for each rack, every link has one static neighbour at each end. A rack's
router is also a natural place for a cut, as all of its hosts' packets pass one `forward` hook, and
the sender's kernel learns nothing of the drop.

Measured once, on a shared 32-core machine, with 1,000 hosts in 63 racks behind shaped uplinks:
4.7 s to set up, 14 ms to cut one host off. A bare TCP ring over 1,000 hosts at 25 Mbit/s took
1.14x its bytes over the rate.

## What went wrong

- `onlink` routes are refused ("Nexthop has invalid gateway") in a namespace whose loopback is
  still down.
- We wanted hosts to default to cubic, as Debian does. The kernel refuses that inside a namespace
  unless the machine lists cubic in `tcp_allowed_congestion_control`, and ours does not. So hosts
  keep the machine's default, here BBR, and the benchmark records which it was. It affects Gloo and
  Open MPI, which do not choose for themselves.

## Processes

Namespaces clean themselves up, but workers and their shared memory do not. `PR_SET_PDEATHSIG` is
tied to the thread that made the child, and misses grandchildren. So a small janitor process waits
on a pipe from the launcher; when that closes, it kills the remaining process groups and removes the
state directory.

## A lock that Ctrl-C could leave held

Under load, the test that signals a launcher hung twice. The launcher and the supervisor's thread
shared a `Condition`. Its `__enter__` is Python code, so the signal's exception could come after the
lock was taken and before the `with` block would release it. No child was then ever reaped. Signalling
a launcher just as its workers print hung 2 runs of 48. With a queue in place of the lock, none of 96 did.
