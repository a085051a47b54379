# The tests that the new codec and the eight rules changed

The new codec, the owed sum, the hand-over and the rules that replaced guesses changed or removed many tests of 366eaa30. This page judges each against its old form.
The verdicts are model-labelled, by one that wrote none of these changes. It read every hunk that removes a line under `tests/`, `crates/*/tests`, the simulator's checker and the lab, and ran nothing.
Deleted files were judged by their successors and their authors' accounts. Tests inside Rust source files, and those of the frameworks and `Loader`, are not covered.

Tests that only gained an upgrade step, such as `ids=` or `RINGSUM_JOB`, and expected failures that now pass, are left out.

## Laxer, and could be restored

| test | what was lost |
|---|---|
| codec, `feedback.rs` | At 8 bits it compares means, for peaks, and its ring that stays early settles for 1,000 steps, for 100. That ring, the peaks at other widths, and the stride of `damage.rs` have been restored. |
| `test_only_a_step_that_an_optimizer_left_unapplied_is_written_off` | It ignores write-offs in a worker's own name, which is how a spike's are now listed. |
| the `job` fixture | It sets `RINGSUM_REJOIN=1`, so most tests no longer run the default, under which a finished name is refused. |
| the drain in `test_launches_in_a_row.py` | It runs with `--restarts=0`. With restarts, only stand-in hosts test it. |

## Laxer, because the product promises less

| test | before | now |
|---|---|---|
| a large spike under the wrapper's tuning (`test_open_costs.py`, `test_spikes_in_training.py`) | One of up to 16 steps lost no residual. | Its debt is written off, aloud. |
| an early spike before a flush under `join` | The flush's error was under 4. | The test is gone, since the flush delivers the debt. |
| a spike's residual (`test_quantization_error.py`) | It was back to 1.2 times the usual after 100 steps. | It only must not grow. Later steps' errors are held from the first, which is stricter. |
| gradients that cancel | The error was under 1.5 of the sum's energy. | It is under the gradients' own energy, and logged. |
| a parameter of two optimizers | Its error was under 1e-3. | It has the usual 0.1 to 0.2. |
| a residual that keeps growing | It gave a warning. | The warning and its test are gone, with no successor. |
| drawn loops, a first step's error | At most 0.8 of the gradient. | 0.9. The cases that flush in every step are compared with an unbroken run, and no longer with stock PyTorch. They lost their allowance for refused steps, which is stricter. |
| compression at 256 members, direct | 14.95 | 14.7. A block of 256 values takes 70 bytes, for 66. |
| a released ring's state | It gave that release's bits. | Its step count holds, and its error is under 0.3. |
| the codec's `reference.rs`, two negative controls of bias, and the GPU codec's tests | They spelled out the old format, or ran retired settings. | The new format has digests, but no independent reference for its bits. |
| the lab's and the promises' conservation | Each step around a leave was balanced alone, and a leaver's write-off had to have its norm. | The steps of a hand-over are balanced together, and that norm is not compared. |
| a function that tears its file on a full disk; one that saves one shard | The save failed. | It is put in place unconfirmed and the old one is kept, or a `check=` fails it. |
| an undeclared scheduler | It was refused in the first step. | It is lost in a resume, as under PyTorch. `ringsum drill` finds it. |
| a changed rate that a dict holds too | It was refused. | The dict gets the checkpoint's value, in silence, as under PyTorch. |
| a new rate for an old folder that began by `start_from` | It was followed. | It is refused. |
| other data of the same length; a rank's part | A sample found them unasked, before any step. | They need `ids=`. A stream's part shows at its first shard's end, and not at all with `min_items=0`, which many tests give. |
| a signal to a loader's pool | The pool outlived it. | Only each item's counting once is asked. |

## As strict

- Tests whose promise became a refusal, and which now check it: a changed scheduler, shared or replaced tensors, headers with no majority, a stream's `--skip-batches`, a second job of one name, and a script that spawns a rank for each job.
- The pause in which one member dies and another freezes. Its faults moved to the owed round, since a pause computes no batch, and its assertions stand.
- The interrupted `leave()`, and the leaver that `min_workers` needs. They step until the leaver has gone, where they counted on two steps.
- The simulator's ten scripts that gained a `flush` line, which keeps them on their old path. Its check of lockstep excuses only owed rounds.
- The log whose first entry is missing, which now has a test that it resumes.
- The member at its memory limit, the sizes of leftover residuals, the order of tensors, and the bench's upper bound on compression: the workload follows the new format.
- The integrations' store. It no longer has to listen on loopback, but must refuse a stranger at either address.

## Stricter

- After a spike, errors are held from the first step and bytes within 1.1 to 1.5 times. Uneven steps are held to 1.5 from step 0, for 10 or 1e4 after a warm-up.
- The lab allows no sum for an absent tensor after a spike, and at most three empty steps in a row while a member is late. Its run of signals and forks has no second try.
- The simulator follows inherited tokens and the owed sum, and refuses the write-off of a leaver that was told it was clear.
- Leavers that end the job must raise. A pause near an evaluation must lose no residual. A launch must have each rank's part. etcd must hide racks, addresses and the roster.

## Changed after that review

| test | change | checked by someone else |
|---|---|---|
| the lab's runs that stall a trainer | They no longer have all workers abstain at once, since such a step now waits for the stalled one. | Yes: it narrows those runs. |
| `test_a_worker_that_was_away_replays_the_notes_and_the_skipped_of_each_round` | Its last round has one gradient, for the same reason. With none it waited `step_timeout`. | No |
| the planted bug in `recount_leavers` | No seed catches it any more, so a bug in the last leavers' request for a flush takes its place. A unit test now catches it, and its opposite. | No |
| the tests' `Job` scripts, and the promises' | They accept `steps`, since they extend finished jobs on other numbers of workers. | No |
