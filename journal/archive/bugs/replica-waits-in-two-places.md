# A replica hung with one process in ringsum and another in `torch.distributed`

**Fixed.**

**How it showed.** One process made a collective alone, as under `if model.is_leader:`, while the other waited for it in
the next backward pass. They stood until the group's timeout, which for Gloo is 30 minutes, and were not restarted.

**Cause.** A process that waited in one of ringsum's calls had no timeout, and nobody knew where the other was.

**Fix.** Twice in each `step_timeout`, a process that waits tells the awaited one how many collectives it has begun. If
that one has begun more both times, the replica exits, and says which process is where. A process that is only slow is
waited for as before.

**Test.** `a_wait_in_ringsum_for_one_in_a_collective_ends_the_replica` in `tests/pytorch/test_replica_habits.py`.

**Cost.** None. Groups that the script makes after wrapping, or over some of the processes, are not counted, and keep
their own timeout. Gloo counts sends and receives too, so a process that has made more of those since ringsum's last call,
and then keeps the others waiting for `step_timeout`, is taken for one in a collective.

**Attack.** **Found and fixed:** two processes that went on sending each other messages, while a third waited in ringsum,
ended their replica. The awaited process must now have begun nothing between the two complaints. Test:
`processes_that_go_on_sending_messages_are_waited_for`.
