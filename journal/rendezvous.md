# The rendezvous, as a state machine

**The problem.** Finding the job was 470 lines of `async` code that only real processes ran. One start-up test had overrun its
limit once in 142 runs, and left nothing to replay.

| option | |
|---|---|
| Keep it `async`, over a trait for I/O, with an executor in the simulator | It reads best, but it would be the only part of the core that is driven so. |
| A machine with many calls outstanding, as catch-up has | The rendezvous never needs two, except to ask several members at once. |
| **One action at a time: `advance(event) -> action`** | Chosen. The hedged request is one action, which the driver already had. |

Members now check the job's config on an enrolment too, which saved a second call.

The simulator starts 1 to 12 workers, or 300, over up to a minute. It kills and pauses them, the host most often, loses calls and
replies, stops the store and wipes its host entry. All must have a view of the stored run within 0.5 s of the last arrival if nothing
fails, and otherwise within 20 s of the last fault. 600,000 schedules passed at the first try. In 49 a second first view was
written over one that nobody had entered.

So we expected to find the overrun here, and did not. The other half of start-up, the spread of the first model, has been replaced.
Its tests with a paused first member were then repeated as they had been, 18 at once on two cores. Five of 216 hung. All five began within seconds of when
the shell that had started them exited, and in each the paused worker was never heard from again, so we take it to have been hung up, which we did not see. With the shell kept, 144 repeats of that test passed, the slowest in 16 s.

Reading the code shows one race that no schedule reached. A host writes the first view and is paused at once, while a
worker that the view does not list already hosts a full roster. It may then write a second. The workers split between two runs, and
one of those ends aloud at its first view change.

**Libraries.** etcd's metrics are now fetched with hyper and parsed with prometheus-parse. Its gRPC messages are still declared by hand. `etcd-client`
and `etcd-rs` both run `protoc` when they are built, and `pip install .` would then need that on every machine.
