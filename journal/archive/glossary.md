# The journal's older words

Entries up to `3c3dbe4` use words that the project coined. The code and docs have since taken the field's.

| the journal says | the code says |
|---|---|
| to round a value, rounding noise | quantize, quantization error |
| the two passes | reduce-scatter, allgather |
| record, change of ring | view, view change |
| turn; place; seat | round; rank; member |
| `Member` (the state machine); `Worker` (a name and address) | `Consensus`; `Peer` |
| `Worker`, before [one core](../one-core.md); the runtime's `engine/` | `Consensus`; `crates/engine` and the backend |
| left out; level; chase | evicted; caught up; catch-up |
| a worker that was left out, and may be owed its residual | absentee: an evicted worker that the view still lists |
| ballot, verdict | commit tree, result digest |
| tally, accusation, backer | reports, suspicion, acknowledgement |
| request (for the next record) | proposal |
| account; gift, hand-over; heir | residual version; handoff; recipient |
| lobby, hall, guest, founding, terms | rendezvous, roster, participant, bootstrap, job config |
| phone, ask, canvass, errand | RPC client, request, hedged request, background traffic |
| door, visitor | acceptor, inbound connection |
| patience, ping; cut, split | heartbeat timeout, heartbeat; partition |
| doubt, witness, roll call | possible rollback, etcd process id, process list |
| keeper, share | holder, shard |
| vitals, pulse; balance | metrics; row and column scales |
| companions, notes | schedulers and scaler, metadata tensors |
| `Job`; the Rust `Exchange`; `SEAL`; the `Epoch` of a count; the `Outbox` for a device | `ChunkJob`; `Reduction`; `HELD_CHUNK`; `Generation`; `UploadQueue` |

The handoff, its recipient, and a checkpoint's shares [are gone](../one-way-out.md) since `1ce5fb1`. An *absentee* is an evicted worker
that the view still lists.
