# The tests that changed from 33371fbe to 04ed5a7d

A reader that wrote none of these changes went through every edit to an existing test, checker rule, excuse, plant and digest from 33371fbe to 04ed5a7d. The judgements are model-labelled.
They come from reading, unless a run is named.

**Four checks are laxer because a promise was weakened, and four had lost coverage for no such reason.** None is known to hide a wrong result.

## Laxer, with the promise

| check | what it no longer demands | does the reason hold? |
|---|---|---|
| The simulator's `lacks_a_majority` | That a ring goes on when most of its members come back under their names on other machines. | Yes. `a_namesake_elsewhere_is_no_proof_of_a_death` shows that the old demand gives two rings, and two plants hold that script. The excuse still needs a majority with no worker on its machines, too few survivors, and each survivor saying why it is blocked. The changelog has the upgrade step. |
| `nobody_starves`, in `lab/check/steps.py` | Under `auto`, that every third gradient counts. A worker may now be skipped three times for each worker of the job: 144 times running among 48. | Yes, as [a design](../one-rule.md#data-that-only-one-worker-has) that is documented, with an upgrade step. Its condition that the gradients took over 0.2 s excludes almost nothing, since `auto` never skips sooner. No forged record held the new limit, and one now does. With a number for `straggler_wait` the rule is as before. |
| `test_a_brief_pause_or_slow_compute_removes_nobody` | That a pause of 2 s removes nobody from five workers at the defaults. It now says `straggler_wait=inf`. | Yes: such a ring is now meant to go on after 0.75 s. Slow compute at the defaults is still in `test_signals_and_forks_at_any_moment_break_no_promise`. But no test of real processes shows that a pause *under* 0.75 s removes nobody there. |
| `by_default_at_most_three_members_in_a_hundred_are_skipped` | The cap of 3%. | Yes. Its two successors hold the new waits to within two ticks on both sides, and hold `min_workers`. |

## Coverage that was lost

| where | what happened | now |
|---|---|---|
| `make faults`, its plants | The line of "an absent gradient drains its residual" changed in ce475e56, so the target stopped there, before any of its faults. | Planted afresh. The other 13 plants, and all 169 of `scripts/plant-bugs`, still match their lines. |
| `make faults`, its rings | With `_FEWEST_THAT_SKIP` down from 34 to 3, none of its 24 rings waits, so none drew a brief pause. | It has four rings with `straggler_wait=inf` too. |
| `test_a_slow_uplink_is_blamed_on_no_worker` | It moved to the `flat` schedule, since only that still sets off a probe. That left the schedule that users have untested. | It runs on both. |
| `tests/promises/sum` | A third of its cases had the default `straggler_wait`, and now say `inf`. Each rule is as strict, but its rings have at most nine workers, so no case ran the default. | `sum_sick` runs the same check at the default. |

Two unit tests of `slow_link.rs` went in af8b84e0, with the mechanism and not in a commit of their own:

- `one_round_that_is_held_up_briefly_is_not_worth_a_probe` has no successor. One round that most of a worker's flows hold up now does set off a probe. The limit of 2% of the time on probes is still tested, though no longer across view changes, which `SlowLink` no longer sees.
- `the_next_bottleneck_is_looked_into_at_once_if_the_last_cost_a_member_its_place` is replaced by `test_several_slow_links_are_evicted_and_none_of_their_neighbours`, which has no bound on time.

## The codec's digests

Six digests of `same_bits.rs` were pinned anew in 67607b15, on the claim that only the transcript's falls of 1e41 moved them. **The claim holds.**
The transcript was cut short and run at both commits, at all six widths. Its first 11 steps, with their zeros and their spikes of 30 and 300, have the same bits. They differ from the 12th, which is the first of size 1e-41.
The faster AVX2 kernel, the fused checksum and the pass over zeros all came later, and changed no digest. The transcript has no stack of matrices, no step without gradients and no `stale_above`, so nothing pins the bits of those across builds.

`test_only_the_named_tensors_are_discarded` looks for the other tensor's spike one step later, where the flush now is. The discarded tensor must be clean in both steps, so it is stricter. No limit in `spikes.rs` or `test_spikes.py` changed.

## The recognizer's gate

It was given fresh seeds after it had failed, with the same limit. Its first row then gave 0.57% in place of 1.01%, with a codec that is no better. [Its entry](../the-recognizers-gate.md) says so, and the README gives the two together. It is no pass.

## As strict as before, or stricter

| test | change | judgement |
|---|---|---|
| `would_start_from_a_copy`, in `tests/promises/sum/check.py` | It allows one more error from `join`. | Narrow and right. The worker's own digest must show that its state was overwritten, no round may have committed yet, and under `same_start` only rank 0 may raise it. |
| `quorum`, in `lab/check/steps.py` | It excuses a skipped worker only if its call returned that step. | Stricter, with ten forged records. |
| `by_accelerate.py` | A barrier follows `save_state`, in the stock reference alone. | As strict. Stock Accelerate does not wait for rank 0's write, so a kill tore the reference's checkpoint. ringsum's side has the same kill and no barrier. |
| `test_averages.py`, the lagging buckets | It no longer delays `HostBridge.soon`, which is gone. | The reason holds: a bucket is handed in on autograd's thread, so none can lag. The pass that raises and the exact comparison stay. It no longer asserts that a bucket of that pass was handed in. |
| `test_wrapper.py`, gradients are not copied | It reads the timeline and the copy-on-write flag, where it patched `Pending.add`. | About as strict. It no longer compares the address that the ring reads. |
| `test_coordinator_disk.py` | A damaged table is set aside, where it was refused. | Stricter: after each harm the table is served whole or not at all. |
| `test_counting_steps.py`, `test_checkpointing.py`, `careless_training.py`, `replica_habits.py` | They resume by `model.steps(model.step, n)`, since `model.steps(n)` now raises. | As strict. Six cases hold the refusal, and the changelog has the upgrade step. |
| `decide/tests.rs`, `presence.rs` | A name or an address is no proof of a death. | Stricter. The case of NAT moved to a test of `machine`. |
| Two tests in `stragglers.rs` of who makes way | They allow one spare member by `min_workers`, where the cap did. | As strict. |
| `test_status.py`, a paused worker and a hung one | It says `straggler_wait=inf`. | As strict. It needs a ring that stands still. |
| `bounds.bypass`, in the lab | Up to 0.75 s in place of 0.3, under `auto`. | Only for rings of under 21, which were never bypassed. |
| The simulator's `stalled_step_bound`, `recovery_bound` and bound on healing | They are longer if a schedule has slow trainers or links. | Only for the new range of seeds. There, healing may take up to 600 s more, so it tests safety far better than speed. |
| `test_plan.py` | It expects "links" to limit servers of eight, and not "network threads". | It follows the forecast's model. No test now reaches the other verdict. |
| `job_scripts.py`, `tests/promises/job` | The replays know carried batches, and half of the cases draw `carry`. | The same arithmetic and tolerances without it. They take the job's word for which batches were carried, but a wrong word would give another gradient. |
| `trail_job.py` | It runs at the default timeouts again. | Stricter. |
| Three tests that were expected to fail: of an unheard member, a blocked ring's reads, and newcomers on an empty store | They must pass. | Stricter. The last was rewritten: the newcomers must wait and then join the old run, where they were to raise. |
| Two plants, of half the patience and of a hang after a copy | They name the changed lines. | The same bugs. |
| `launching.py`, `test_parity.py`, `test_script_styles.py`, `test_replica_parity.py` | They gain cases with the GPU's codec. | No old case went. |

Edits in `backoff.rs`, `calls.rs`, `view_change.rs`, `upload_queue.rs`, `partitions.rs`, `toy.rs` and the tests of shares and checkpoints only follow new names and signatures.

One test is weaker without an edit. `test_small_rings_wait_by_default_and_so_does_inf` holds a worker back for 1 s, and a ring of four that does skip now waits 2 s. `stragglers.rs` holds that case for 60 s.

## Changes after 04ed5a7d

None is laxer.

| test | change | judgement |
|---|---|---|
| `tests/promises/job` | It asks for `carry` only with three micro-batches or more. It has new rules, faults and kinds. | `Job` refuses `carry` with two. The old kinds keep their faults and rules, and a new rule bounds how many batches a worker may call carried. |
| `a_disk_is_doubted_once_its_coordinator_has_served_without_it` | After a failure, it takes a port that the kernel hands to no other test. | The same assertions. This reader did not reproduce the clash that is given as the cause. |
| `trainers_that_hang_together_cost_one_step_timeout` | It is new, and expected to fail. | No bound was widened for it, so `make simulate` fails on its seed, 17179883498. The README lists it. |

Of the repairs above, the uplink's test and the forged records were run. The four rings that wait were not.
Nor was the fresh plant, whose build did not finish in time.
