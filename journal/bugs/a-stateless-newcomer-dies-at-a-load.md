# A stateless worker that joins just before a load dies, though it makes that load

**Partly fixed.**

**Found by.** A black-box check at 02a09384.

**How it showed.** Two workers with `stateless=True` took a second to roll back, and three more joined meanwhile. All five called `load_state_dict` between the same two steps. The three raised "other workers have loaded a checkpoint, and this one has not; load it on every worker". They had raised the quorum, so the two founders could not go on either. It did so in three runs of three, and not if they joined a step earlier. Single restarts met it in two random runs.

**Cause.** `Ring.load_state_dict` takes a newcomer's first load for a restart's set-up, and ignores it. A worker with a state then fetches another copy. For one without, `missed_rollback` in `catch_up/mod.rs` fails, though it needs only the codec's state again.

**Fix.** The worker keeps the load that it has put aside, and makes it once the members turn out to have loaded at the same place. Its gradient is of the weights that its script loaded, and still counts. A copy of the codec would have raised `StaleGradient`, which such scripts do not expect. Before a job's first step, such a worker still fails, and its restart gets in.

**Test.** `test_a_stateless_newcomer_that_makes_the_members_load_goes_on`, and the script `a_newcomer_that_needs_no_model_makes_the_members_load`.
