# The tests after the redesign: a second person's check

Each file here lists one area's moved, removed and changed tests. Someone who wrote none of those changes compared them with ace43432.
The changes in codec.md and launcher.md were checked apart.

**The lists account for every test that has gone. Some checks had been weakened or dropped without need, and are restored. What is still laxer is below.**

## The names

Of the 1,770 names of tests in Python and Rust, 876 are gone, 10 of them in Rust.

| accounted for | names |
|---|--:|
| by name | 254 |
| by a line on their file | 621 |
| not at all | 1 |

That one, `so_it_does_if_the_last_host_had_since_restarted`, was expected to fail. It now passes, as `a_requeued_job_does_not_wait_for_the_host_of_an_earlier_generation`.
Two tests that pytorch.md named did not exist, since they had been renamed.

The 621 were judged by their names, and not by their bodies. Most are of a replay, a lone restart, a moving leader, a hook on files or a probe, which are gone.
The bodies of 78 tests that kept their names had changed, and each of those differences was read. Changes to helpers and scripts were read only where the lists point to them.

## Restored

All pass, with no change to the product.

| test | what it had lost |
|---|---|
| `the_slowest_of_64_workers_has_at_most_3_percent_more_frames_than_the_mean` | The real corpus, the limit on every step in place of their sum, and new shares in each epoch. No list said so. |
| `leaving_the_loop_over_batches_ends_the_epoch` | Which samples follow the break. |
| `a_resume_that_leaves_the_loader_out_is_refused_until_it_is_told` | `resume_at(0)`. |
| `a_warm_up_that_is_undone_takes_no_step_from_the_loop` | It was a case of the dry run's test. |
| `an_interrupt_at_any_call_in_no_sync_leaves_syncing_on` | It had gone, and its mechanism had not. |
| `Job`'s tests of a pause, and its test of a restart | Weights within 1e-5, with no relative part. |
| `lightning_resumes_in_an_epoch_with_the_weights_of_an_unbroken_run` | The scores. |
| `a_full_disk_fails_the_save_on_all_and_spares_the_last_checkpoint` | It took any exit code but 0. It now takes 1, or 1 and 75. |

## Still laxer

| what | verdict |
|---|---|
| A short step that is repeated after Ctrl-C is refused. It used to count once. | The product is weaker, aloud. The check of the promises meets it, under P72. |
| A framework or a replica no longer outlives a worker, and those tests did not move to `Job`. | The design says so. The same kills are compared with DDP. A replica's kills come after a random delay, and not at named stages. |
| The frameworks' examples are no longer compared with DDP. `save_state` on rank 0 alone has no test. | Smaller scripts are compared. |
| The loader's and the wrapper's tests of a healthy job were written again, in far fewer. | More cases may have been lost than the five above. |
| `Job` drops a whole batch that kills its workers, where the loader found the one sample. | The product is coarser, aloud. |
| `Job`'s scripts give BatchNorm an `eps` of 0.1. State other than the survivors' weights is held to 2e-5 plus 2e-4 of its value. | The reason in job.md is sound, but its measurement was not repeated. The old tests compared only weights. |
| On S3, two loops take every fifth case in CI. | The disk keeps all, and so does `make checkpoint-faults`. |
| The simulator lets a loss name a worker that closed beside one that died. | A real imprecision. A dead one must still be named. |
| The simulator's count of sums before a flush stands still while `min_workers` needs the leaver. | It follows the new `leave()`. |
| The simulator excuses a ring that blocks aloud when most members are gone for good. | The promise is weaker: see launcher.md. |
| Under float16, the error must be under 1.5 times that without a loss scale, in place of 2% of the update. | That is what the test is about, but it no longer bounds the error of compression itself. |
| For SpeechBrain's kill in a validation, DDP's run loses rank 0, and ours rank 2. | DDP tears its checkpoint otherwise. The results are compared as strictly. |

## Changed, and as strict as the product allows

- **8b213b4e** leaves a restart's write-offs at its step 0 out of the comparison. Later ones still count, and weights and losses must have the same bits.
- **The signal at any point of `backward()`** no longer asserts that a signal is held, since nothing holds one. Every point must still give one step and identical replicas.
- **The four corrections of the differential tests** were judged from pytorch.md. Three mend the oracle or the draw, and no tolerance changed.
- **`leave()` at `min_workers`** still expects the flush. It now expects False and a warning too.
- **More than 3 renames, in place of 4,** only guards against a loop that ends at once. The loop still fails each rename that there is.
- **The two scripts about a short view** have larger rings and the same deadlines. Two of the lockstep checker's three corrections were mistakes of its own.
- **`test_of_many_that_create_one_name_one_wins[s3]`** is slow in the server, and not by the retries. Four races made 8 puts each, so none was retried, and each had one winner.
  SeaweedFS answered the losers after 0, 2, 4.5 or 7.8 s. A race took up to 18 s on a busy machine, and the test had 20.
