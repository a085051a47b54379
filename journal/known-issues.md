# Known issues

Here is each known bug that is not wholly fixed. The archive has those that were fixed [for 0.3.0](archive/fixed-bugs.md) and [since](archive/fixed-since-0.3.0.md). The verdicts are model-labelled. They rest on the word of each fix's author and of those who tried to break it.
In each table, what is still open comes first, by class. A test that is marked as removed went with its mechanism, and [the review](reviews/changed-tests-of-the-rules.md) says what tests its promise now. [The issues of 0.1.0](archive/known-issues-of-0.1.0.md) have their own.

- **id.** K1 to K101 come from a reading of that release's documents and journal, and B1 to B84 from one of 0.3.0's. The rest are named, most after the script that first showed them. An id links to its account.
- **class.** *Loss* of data, a *wrong* result, *security*, a *hang*, a *crash*, or another broken *promise*. *Lead/test* is a suspicion, an untraced failure, or a flaky or loosened test.
- **origin.** *Known* before the fixes began, *new* since then, or *caused by a fix*. An earlier suspicion that proved true is new.
- **state.** *Fixed*, with its test; *partly*, with what is left; *open*, with what has been tried since 0.2.0; *impossible*; *stock*, if plain DDP or the framework does the same, which is a limit and no fix; or *no bug*. "xfail" names a test that shows the bug and is expected to fail.

## Found in 0.3.0, or since

Each account says what is left, and names its test. [The archive](archive/fixed-since-0.3.0.md) has those that are fixed.

| bug | class | origin | state |
|---|---|---|---|
| B21, [Some survivors cannot save](bugs/some-survivors-cannot-save.md) | loss | known | **partly** |
| [A resume in float32 loses the owed sum](bugs/a-resume-in-float32-loses-the-owed-sum.md) | loss | new | **open** |
| B16, [Under `join`, a spike's error spoils a later step](bugs/a-spikes-error-returns-under-join.md) | wrong | known | **partly** |
| B25, [A forgotten name serves a second job](bugs/a-forgotten-name-serves-a-second-job.md) | wrong | known | **open** |
| B26, [A very wide matrix has no column scales](bugs/a-very-wide-matrix-has-no-column-scales.md) | wrong | known | **open** |
| [A `Loader`'s resume reopens an epoch that `break` had ended](bugs/a-loaders-resume-reopens-a-broken-off-epoch.md) | wrong | new | **open** |
| [A codebook that starts from data collapses](bugs/a-codebook-that-starts-from-data-collapses.md) | wrong | new | **open** |
| [A hook without its optimizer loses the holdback](bugs/a-hook-without-its-optimizer-loses-the-holdback.md) | wrong | caused by a fix | **open** |
| [A loader that was prepared after `load_state` started again](bugs/a-loader-prepared-after-load-state-starts-again.md) | wrong | new | **partly** |
| [A matrix of one row has no column scales](bugs/a-matrix-of-one-row-has-no-column-scales.md) | wrong | new | **partly** |
| [A warm start takes the old loader's place](bugs/a-warm-start-takes-the-old-loaders-place.md) | wrong | caused by a fix | **partly** |
| [An unknown optimizer keeps the holdback, and its harm](bugs/an-unknown-optimizer-keeps-the-holdback.md) | wrong | new | **open** |
| [An unsummed pass after a summed one goes unseen](bugs/an-unsummed-pass-after-a-summed-one.md) | wrong | new | **open** |
| [SGD near its highest rate blows up](bugs/sgd-near-its-highest-rate-blows-up.md) | wrong | new | **open** |
| [Trainer ended early after a change of accumulation](bugs/trainer-ends-early-after-a-change-of-accumulation.md) | wrong | new | **partly** |
| B9, [Heartbeats fill the line, and a return stops the ring](bugs/heartbeats-fill-the-line-and-a-return-stops-the-ring.md) | hang | known | **open** |
| [A joiner that loads slowly stops a ring with a quorum](bugs/a-joiner-that-loads-slowly-stops-a-ring-with-a-quorum.md) | hang | new | **open** |
| [A large frozen state stops the ring at a restart](bugs/a-large-frozen-state-stops-the-ring-at-a-restart.md) | hang | new | **open** |
| [A newcomer's first batch stops a ring with a quorum](bugs/a-newcomers-first-batch-stops-a-ring-with-a-quorum.md) | hang | new | **open** |
| [A slow joiner holds back the joiners behind it](bugs/a-slow-joiner-holds-back-the-joiners-behind-it.md) | hang | new | **open** |
| [A slow joiner stops the ring for its copy](bugs/a-slow-joiner-stops-the-ring-for-its-copy.md) | hang | new | **open** |
| [Each restart sends earlier joiners back to the start](bugs/each-restart-sends-earlier-joiners-back-to-the-start.md) | hang | new | **open** |
| [While the store is down, one `leave()` halts the ring](bugs/a-leave-halts-the-ring-while-the-store-is-down.md) | hang | new | **partly** |
| [With a low `min_workers`, one death beside a lost store stops the job for good](bugs/a-low-min-workers-makes-one-death-fatal.md) | hang | new | **open** |
| [A backup of the store ends a later run](bugs/a-backup-of-the-store-ends-a-later-run.md) | crash | new | **partly** |
| [A load changed a tensor's strides](bugs/a-load-changes-a-tensors-strides.md) | crash | new | **partly** |
| [A stateless worker that joins just before a load dies, though it makes that load](bugs/a-stateless-newcomer-dies-at-a-load.md) | crash | new | **partly** |
| [Joiners need three times the open files](bugs/joiners-need-three-times-the-open-files.md) | crash | new | **open** |
| [New hosts on an empty store end a ring that is cut off](bugs/new-hosts-on-an-empty-store.md) | crash | new | **open** |
| [`lengths=` refused a restart on fewer workers](bugs/lengths-refuses-a-restart-on-fewer-workers.md) | crash | new | **partly** |
| B19, [Residuals grow with short-lived workers](bugs/residuals-grow-with-short-lived-workers.md) | promise | known | **partly** |
| B57, [Some steps miss 15x](bugs/some-steps-miss-15x.md) | promise | known | **open** |
| [A hang in a read-ahead names a sound batch](bugs/a-hang-in-a-read-ahead-names-a-sound-batch.md) | promise | caused by a fix | **open** |
| [A leaver held the ring up while it waited for a silent store](bugs/a-leaver-held-the-ring-for-a-silent-store.md) | promise | caused by a fix | **partly** |
| [A slow link is never found if steps are short](bugs/a-slow-link-is-never-found-if-steps-are-short.md) | promise | new | **open** |
| [A tuned predictor ends worse without the holdback](bugs/a-tuned-predictor-ends-worse-without-the-holdback.md) | promise | caused by a fix | **open** |
| [A worker whose name was taken returns once its namesake has left](bugs/a-replaced-worker-returns.md) | promise | new | **partly** |
| [An export of a copied `state_dict` has a tied weight twice](bugs/an-export-of-a-copied-state-repeats-tied-weights.md) | promise | new | **open** |
| [One long recording widens every bucket](bugs/one-long-recording-widens-every-bucket.md) | promise | new | **open** |
| [Power spectra as inputs end a little worse](bugs/power-spectra-end-a-little-worse.md) | promise | new | **partly** |

## Known when 0.3.0 was released

| id | what happens | class | origin | state |
|---|---|---|---|---|
| [B5](bugs/a-resume-from-a-frequent-save-loses-the-residuals.md), [K6](archive/bugs/residuals-are-written-off.md) | Residuals are written off, aloud: after a reboot, a lost machine, a load, a periodic checkpoint's resume, or a large spike under PyTorch | loss | known | **partly**: Fixed for spikes, for scripts that clear gradients, and for a `Job`'s periodic saves by default. Left: a resume from saves that come more often than every 1,000 steps or 25 minutes, a discarded step, and (B23) a lost or rebooted machine or a load. The first has xfail `test_a_resume_from_a_frequent_save_writes_nothing_off` |
| B1, [K1](bugs/two-torn-saves-cost-the-good-one.md) | `model.save` confirms a torn file if the disk fills and the error of its close is dropped | loss | known | **partly**: Such a save is no longer confirmed, and keeps the one before it. With `check=` it fails. Left: a second torn save costs the last good one, and a function that writes only one process's shards is put in place; xfail `test_two_torn_saves_in_a_row_cost_no_good_one` |
| [B6](bugs/a-leave-that-is-cut-short-loses-the-residual.md) | A warned worker's residual is written off if its grace ends first, if an heir cannot reach it, or on Ctrl-C in `leave()` | loss | known | **open**: Not tried; xfail `test_a_restart_on_the_same_machine_has_what_a_leaver_could_not_hand_over`, but none for the heir |
| B11, [a false word on the dead](a-quorum-that-follows-the-ring.md) | Two sides commit if `ringsum hosts --gone` names a majority that lives, and the store then loses that word while they are still cut off | wrong | new | **open**: A lease on the word would close it, and was rejected only for its cost; xfail `one_side_goes_on_though_the_word_on_the_dead_is_false_and_the_store_then_loses_it` |
| [B3](bugs/compiled-blocks-get-wrong-gradients-under-tensor-parallelism.md) | With `torch.compile` on each block, a tensor-parallel transformer's gradients are 35% off, with or without ringsum | wrong | known | **open**: Not traced; xfail `test_compiled_blocks_get_the_right_gradients_or_are_refused` |
| [B13](bugs/a-resume-misses-other-data-under-the-same-ids.md) | A resume misses a changed `collate`, or other files under the same ids. A low `min_items` also turns off the comparison of first batches | wrong | known | **open**: Not tried; xfail `test_a_resume_notices_other_data_under_the_same_ids` |
| [B24](bugs/a-resume-parts-a-view.md) | State that shares memory through a view or an object is parted by a resume that comes before its first write | wrong | known | **open**: Not tried; xfail `test_a_view_that_nothing_has_written_yet_still_shares_after_a_load` |
| [B30](bugs/gradients-of-equal-norm-pass-for-equal.md) | A replicated parameter with other gradients in each `"tp"` process passes the check if their norms agree within 0.2% | wrong | known | **open**: Not tried; xfail `test_a_replicated_parameters_different_gradients_of_one_norm_are_noticed` |
| [B32](../docs/fleet-reference.md#the-store) | Whoever can write to etcd can stop the job. Whoever reads it, or overhears a handshake, can test guesses at the secret, which cannot be changed while a job runs | security | known | **open**: Not tried; no test |
| [B33](openings-take-the-secret.md) | Gloo, NCCL, torchrun's store and that of a script's own group take no secret. etcd shows a finished run's addresses | security | known | **open**: Not tried; no test |
| B8, [K28](bugs/overlapping-restarts-end-the-job.md) | A job stops for good if its store comes back empty or in doubt while most workers are down. In a ring that has outgrown `workers`, one kill just after a restart of etcd can do it | hang | known | **partly**: By its journal's argument a store with a good disk cannot be told from an old one, so to go on could commit a step twice. The default quorum now follows a ring that has grown: script `a_grown_ring_survives_a_death_with_a_doubted_store`. The rest stopped 2 of 25 runs of the checks of `Job`; xfail `test_a_job_survives_restarts_of_most_workers_that_overlap_the_coordinators` |
| B36, [K29](bugs/a-silent-majority-needs-a-resume.md) | A job needs a resume if most of its workers go silent or restart on other machines, or if all that hold its last step die | hang | known | **partly**: The rest go on once `ringsum hosts --gone` names the silent. Without that word, or with nobody who holds the last step, it needs a resume; xfail `a_job_goes_on_when_a_silent_majority_is_started_again_on_other_machines` |
| B44, [K33](bugs/a-whole-draft-fills-the-disk.md) | On a disk with room for only two checkpoints, the draft of a name's first `model.save` can block later saves | hang | known | **partly**: `test_a_draft_of_a_new_name_makes_room_for_a_run_that_resumed_from_beside_it`. Left: saves with no label, and a name that is never saved again; xfail `test_a_whole_draft_of_a_new_name_blocks_no_later_save` |
| B42, [K34](bugs/a-restart-waits-for-a-finished-job.md) | Without `ringsum run`, a death before the first ring, or a restart after the job's end, costs `join_timeout` | hang | known | **partly**: A restart after the end is refused at once. Impossible for a death before the first ring, since something may yet restart it. `test_a_restart_that_comes_after_the_end_does_not_wait_out_join_timeout` |
| B40, [K44](bugs/each-hang-costs-a-timeout.md) | A ring that may not skip waits `step_timeout` for each hung script in turn, and any ring may wait for a returning worker that cannot gain on it | hang | known | **open**: For the hangs no fix is possible, since the second looks like compute that is promised its place. Not tried for the returning worker, which would otherwise never count again; xfail `a_ring_that_may_not_skip_pays_one_timeout_for_scripts_that_hang_a_step_apart`, `test_no_step_waits_for_a_returning_worker_that_falls_ever_further_behind` |
| B35, [a small ring skips nobody after an empty step](bugs/a-small-ring-skips-nobody-after-an-empty-step.md) | After a round with few gradients, a ring of under 34 waits `step_timeout` for a hung script | hang | new | **open**: The guide to late workers states it. Under `join` it is now the rule, so only a `Job`'s evaluation could do better. |
| B34, [a hang after a load costs a timeout](bugs/a-hang-after-a-load-costs-a-timeout.md) | A script that hangs in the step after a load costs `step_timeout`, which fails a lab of `make faults` now and then | hang | new | **open**: The guide to late workers states it. |
| B42, [K46](archive/known-issues-of-0.1.0.md) | A worker that is away when the job ends raises, and its restart waits in `join` | hang | known | **partly**: A restart after the end is refused at once. Impossible for a death before the first ring, since something may yet restart it. `test_a_restart_that_comes_after_the_end_does_not_wait_out_join_timeout` |
| B41, [K35](bugs/a-relaunch-elsewhere-waits-ten-minutes.md) | A job that was killed and is launched again on wholly other machines, with no later generation, waits 600 s whatever its `join_timeout` | hang | known | **open**: A firewall looks the same as a death. It now holds for agents too, unless `ringsum hosts --gone` names the hosts; xfail `test_a_killed_job_starts_again_soon_on_wholly_other_machines` |
| [B39](bugs/a-copy-for-every-holder-ends-the-ring.md) | If every holder calls `take_copy()` at once, the ring stands still, and all get `JoinError` | hang | known | **open**: Not tried; xfail `test_members_that_all_ask_for_a_copy_do_not_all_wait_for_one` |
| B47, [K40](bugs/ctrl-c-ends-a-short-step.md) | Ctrl-C cannot be survived in a `Loader`'s short step, a replica's `backward()` or a collective | crash | known | **partly**: `test_a_short_step_survives_ctrl_c_in_any_pass`. Left: the other two, and Ctrl-C between a short step's passes; xfail `test_a_collective_can_be_repeated_after_ctrl_c`, which shows a part |
| B51, [K98](bugs/a-batch-adds-variables-under-a-resolver.md) | A `Job` whose launcher sets no `RANK` and `WORLD_SIZE` can die of SIGSEGV if another thread resolves a host's name while it reads a batch | crash | known | **partly**: `test_reading_a_batch_adds_no_variable_to_the_environment`, and `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `accelerates_group_adds_no_variable_once_it_has_threads`. Left: an integration adds some once under a group that the script has made; xfail `test_accelerate_adds_no_variable_under_the_threads_of_a_scripts_own_group` |
| B50, [K99](bugs/a-kept-exception-holds-a-pass-open.md) | A script that keeps an exception from a reentrant checkpoint gets "got two gradients" in its next pass | crash | known | **open**: No fix was built; xfail `test_a_pass_follows_one_whose_exception_is_kept` |
| B49, [by hand](bugs/an-addition-between-passes-was-not-averaged.md) | A worker's own addition to `.grad` between summed passes raises `Diverged`, where DDP averages it | crash | caused by a fix | **partly**: `test_a_workers_own_addition_between_two_passes_is_averaged`. Left: clearing a `.grad` on only some workers; xfail `test_one_worker_may_drop_a_gradient_between_two_passes` |
| B45, [each restart keeps one more save](bugs/each-restart-keeps-one-more-save.md) | `model.save` keeps one more file at each restart, until the disk is full | crash | caused by a fix | **partly**: `RINGSUM_KEEP_REPLACED` bounds them on any disk. Left: it is off by default. `test_restarts_do_not_fill_a_disk_that_has_no_extended_attributes`; xfail `test_restarts_do_not_each_keep_one_more_save_without_extended_attributes` |
| B46, [K70](bugs/a-private-log-is-trusted.md) | A mount that keeps its entries of the log to itself gives a run that cannot save | crash | known | **partly**: Fixed for three workers or more. Left: a job of two; xfail `test_a_run_saves_though_one_worker_sees_entries_of_its_own` |
| B48, [an interrupted donor fails its joiner](bugs/an-interrupted-donor-fails-its-joiner.md) | A donor refuses for 10 s after an interrupt in its copy, so frequent interrupts make a joiner raise `JoinError` | crash | new | **open**: Not tried; xfail `test_a_joiner_gets_a_copy_from_a_donor_that_was_interrupted_in_its_save` |
| [B52](bugs/a-sound-script-is-refused-in-mid-run.md) | Sound scripts are refused in mid-run: at `optimizer.load_state_dict(best)` with no copy, or at a score that decodes with a sharded model. One corrupt file ends a job that has no `drop_on=` | crash | known | **open**: Not tried; xfail `test_a_load_of_an_optimizers_kept_state_works_or_is_refused_before_training` and `test_a_score_that_decodes_first_works_or_is_refused_before_training`, but none for the file |
| [B53](reviews/changed-tests-of-the-fleet.md) | A restart that meets the job's end can fail aloud, and the test that showed it was shortened | crash | known | **open**: Not tried; no test |
| [B83](bugs/a-deadly-batch-kills-every-restart-of-a-lone-worker.md) | A batch that kills a job's only worker kills every restart, until someone puts it in `leave_out=` | crash | known | **partly**: It is named, `test_a_batch_that_kills_a_jobs_only_worker_is_named_and_can_be_left_out`. Left: nothing drops it; xfail `test_a_jobs_only_worker_gets_past_a_batch_that_kills_it` |
| B9, [a return over a full line](a-return-over-a-full-line.md) | When a third of the workers come back over a nearly full line between halls, the ring evicts healthy members and makes no step: for 62 s with 1,008 workers, and for over 98 s with 192 | promise | new | **open**: Reproduced on one machine. With 1,008 workers, later returns held a step for up to 16 s. Holding admissions until a commit did not help; no test |
| B10, [a first member that two cannot reach](bugs/a-first-member-that-two-cannot-reach-stays.md) | With no worker to spare, a ring whose first member is cut from two others evicts those two in turn, and makes no step while the cut lasts | promise | new | **open**: No fix was built; xfail `a_ring_with_no_worker_to_spare_evicts_a_first_member_that_two_cannot_reach` |
| B60, [a recovery waits for two slow workers](bugs/a-recovery-waits-for-two-slow-workers.md) | After a death, the step can wait for a slow worker that the quorum does not need, which fails one seed of `make simulate` | promise | new | **open**: The guide states it. The simulator's seed 17179871317 shows it |
| B65, [roll calls leave spares idle](where-the-time-goes.md#a-real-day-of-1000-workers) | With 1,000 hosts that are often preempted, spares wait up to 64 s for a dead host's seat | promise | new | **partly**: `--grace` avoids it for hosts that are warned, and [a call now ends once answers stop](when-a-roll-call-ends.md), `tests/launch/test_roll_calls.py`. Left: that gain is shown only on a staged clock, and a benchmark on starved cores was slower |
| B59, [K48](what-a-fault-costs.md) | A healthy worker can be evicted as a slow link: beside one that is slow, under `schedule="flat"`, or behind a narrow uplink | promise | known | **partly**: `one_probe_at_half_the_usual_rate_convicts_no_link_whatever_it_seems_to_have_carried`. Behind a slow uplink, `nor_if_the_flows_that_leave_its_rack_were_far_slower`. Left: [probes that overlap read low](archive/bugs/one-probe-at-half-convicts-a-healthy-link.md), and one reading in a flush is not traced; no test |
| B66, [K49](bugs/a-cut-that-heals-in-stages-evicts-a-bystander.md) | A cut that heals in stages, near `heartbeat_timeout`, can evict a healthy member for a few steps | promise | known | **partly**: the script `a_cut_that_heals_in_stages_evicts_nobody_on_the_larger_side`. Left: 2 schedules of 1,000, from 12 of 100; xfail `no_view_is_written_just_before_a_cut_is_seen_to_heal` |
| B61, [K50](bugs/overload-stretches-the-bound-on-recovery.md) | On overloaded machines a recovery can take up to 32 times as long | promise | known | **open**: A cap of fourfold still missed the bound, and was undone; xfail `an_overloaded_ring_evicts_a_frozen_member_within_the_bound`, which shows a part |
| B58, [K52](bugs/some-slow-workers-still-stall-the-ring.md) | The ring still waits for one of a pair that is slow from the start, for a worker that is slow only in an overlapped backward pass, and when over 3% freeze at once | promise | known | **partly**: the script `a_tenth_of_a_ring_that_freezes_at_once_is_bypassed_before_the_timeout` (since removed). Left: the pair, and the overlapped backward pass. Not tried; xfail `one_of_a_pair_that_is_ten_times_slower_from_the_start_is_found_slow` |
| B4, [K54](gates-on-the-frozen-bits.md#why-whisper-loses) | At the defaults, a short fine-tune of Whisper loses 0.3% of its loss and 2% of its error rate. The Conformer's gate of 1% failed with an earlier codec | promise | known | **open**: Not measured since [Adam's moment is corrected](the-second-moment.md), which may have mended it. That gate has run on only three seeds of one row; no test |
| B68, [K56](bugs/a-pause-can-look-like-a-failure.md) | `ringsum pause` can fail though the job has paused, and Slurm shows a paused job as FAILED | promise | known | **partly**: `test_pause_takes_the_agents_word_if_the_workers_that_it_asked_have_gone`. Left: a job without agents, and Slurm, which has no state for a pause; xfail `test_the_batch_script_does_not_leave_a_paused_job_as_failed` |
| B68, [K100](bugs/the-first-nodes-death-loses-the-requeue.md) | Under Slurm, the death of the allocation's first node loses the job's log and its requeue | promise | known | **partly**: `test_a_job_whose_script_dies_with_the_first_node_still_saves_at_the_warning`. Left, and documented: the log until the requeue; no test, since it takes a real Slurm and minutes |
| B55, [a fault parts a gans turns](bugs/a-fault-parts-a-gans-turns.md) | After a fault, a GAN's turns have different batches in a step | promise | new | **open**: No fix was built; xfail `test_a_death_between_a_gans_turns_leaves_both_with_the_same_batches` |
| B72, [two releases agents do not meet](bugs/two-releases-agents-do-not-meet.md) | After an upgrade that misses a host, each release's agents start the command, and only their workers are refused | promise | caused by a fix | **partly**: `test_an_agent_starts_nothing_beside_the_running_agents_of_an_earlier_release`. Left: agents of 0.2.0 that start with or after the new ones; no test, since that is 0.2.0's own code |
| B69, [etcd restarts in quick turn](bugs/etcd-restarts-in-quick-turn.md) | Restarts of etcd's members under 2 s apart cast doubt on it | promise | new | **open**: Not tried; no test |
| B70, [a leaver waits for idle members](bugs/a-leaver-waits-for-idle-members.md) | While a silent worker is away, `leave()` waits half its timeout if the others are idle | promise | caused by a fix | **open**: Unchanged. `test_a_leaver_with_no_residual_does_not_wait_for_an_idle_member` |
| B57, [Whisper's steps under 15x](gates-on-the-frozen-bits.md#the-bytes-of-make-whisper) | A step that is repeated for a late worker sends a quarter more bytes, so `make whisper` does not have 15x in every step | promise | new | **open**: That is by design. Its check was replaced by one that reports repeats and exact saves apart. `test_any_other_bytes_fail` |
| B57, [small drawn models](gates-on-the-frozen-bits.md#the-bytes-of-the-drawn-steps) | `make drawn-steps` fails in 2 of 2,000 draws, whose models have under 1e5 values and get 14.9x | promise | new | **open**: `Job`'s empty chunks are mended. The rest needs a new format for votes |
| [B62](goals-and-figures.md) | 0.3.0 takes 1.27 times the CPU of 366eaa30, 1.52 times its step with 1,000 workers, and more memory | promise | known | **open**: Not tried; the benchmarks show it |
| [B63](the-long-campaigns.md) | After one kill, the rest of a long shard took 88 s to count | promise | known | **open**: Not tried; no test |
| [B71](archive/bugs/two-seeds-of-fleets-fail.md) | A joiner that is offered snapshots of two neighbouring rounds loses 30 s | promise | known | **open**: Not tried; no test |
| [B73](bugs/some-diagnostics-fail.md) | `stacks` gets no answer from a replica with a stopped process, an export to a full disk prints a traceback, `report.worst` and `plan` can be far off, and a misspelt variable is ignored | promise | known | **open**: Not tried; xfail `test_an_export_to_a_full_disk_says_so_without_a_traceback` and `test_a_misspelt_variable_is_named`, but none for the rest |
| B74, [K59](the-long-campaigns.md) | `make simulate` has not run whole on this release, and the reference job on 10 Gbit/s, NCCL, `Job` on a GPU, real NFS, `gs://` and `az://` have never run | lead/test | known | **partly**: All 34 labs of `make faults` have run, and `make planted-bugs` ran whole before the protocol's last change. Left: the rest, and 98% of the simulator's seeds; no test |
| B61, [K60](waits-in-vain.md) | Four of five labs of `make faults` missed the bound on recovery on starved cores, and none was repeated | lead/test | known | **partly**: With about a core to each lab, those five passed once the ring was fixed. Left: starved cores, which is K50 |
| B61, [K61](the-long-campaigns.md) | Some recoveries of `make faults` take longer than their bound | lead/test | known | **partly**: In the last 1,224 faults, one passed its bound by more than the allowance of 2 s. That was [a hang after a load](bugs/a-hang-after-a-load-costs-a-timeout.md). Smaller excesses were not counted, and [an earlier run](promise-checks.md) had 11 in 654. The checker does not count a refusal as a recovery |
| B59, [K62](on-separate-machines.md) | On 256 machines, two healthy workers in the slowest link's rack were evicted | lead/test | known | **open**: Not tried; no test |
| B59, [K63](on-separate-machines.md) | In a full-size flush, a healthy worker was once silent for over 3 s and was evicted | lead/test | known | **open**: Not tried; no test |
| B51, [K64](reviews/attacks-on-lockstep-and-shares.md) | A worker once died of SIGSEGV in `getenv` as its ring formed, under a checker's preloaded library | lead/test | known | **open**: Not tried; no test |
| B78, [K65](reviews/attacks-on-lockstep-and-shares.md) | Five of 77 jobs on replicas had a late large error, and two were not traced | lead/test | known | **open**: Not tried; no test |
| B78, [K66](reviews/attacks-on-the-cores-fixes.md) | 256 workers once took 29 s to recover after a heal, and five joiners and a ring of two once stood still for 58 s | lead/test | known | **open**: Not tried; no test |
| B78, [K68](bugs/reported-and-not-yet-reproduced.md) | Five failures from before the redesign were never reproduced, among them a joiner with no state for 120 s and a false `CallMismatch` | lead/test | known | **open**: Not tried; no test |
| B78, [K69](waits-in-vain.md) | The launcher once gave 75 for a script's own error, and a `Job` under agents once stalled for 120 s; each has a fix, but no log confirms its cause | lead/test | known | **open**: Both logs are gone, so neither sighting can be traced or given an xfail. The first's likely cause has `test_a_scripts_own_error_gives_the_code_though_its_process_is_slow_to_end`, and the second's [was staged and fixed](a-ring-that-only-a-resume-mends.md) |
| B79, [K73](what-is-still-inferred.md) | Discarded steps, interrupts, scalers and optimizers' widths are inferred, so an odd script may fool them | lead/test | known | **open**: Only a turn's passes are no longer guessed; no test |
| B81, [K74](waits-in-vain.md) | Removing a draft was never tried under a quota | lead/test | known | **open**: The test machine's kernel has no format of quota; no test |
| B81, [K75](machines-and-scale.md) | Two members that dial each other at once keep both connections | lead/test | known | **open**: Not tried; xfail `two_workers_that_dial_each_other_at_once_keep_one_connection` |
| B78, [K76](reviews/attacks-on-lockstep.md) | Ten old reproducers got no verdict after the redesign, and three that failed were not run again | lead/test | known | **partly**: The eleven unported scripts [have tests](reviews/restored-fault-tests.md#old-reproducers). Left: the thirteen of that entry, which it does not name, were not run again |
| B76, [K77](promises.md) | Over 50 promises have no check of their own, and conservation is unchecked across a write-off | lead/test | known | **partly**: The last check of the promises followed conservation through resumes. Left: the rest, which was not counted again; no test |
| B76, [K78](a-million-schedules.md) | A tenth of the simulator's schedules pass because the job stops with a permitted refusal | lead/test | known | **open**: Not tried; no test |
| B81, [K79](flaky-tests.md) | A test of etcd's elections and restarts failed 3 of 60 times under load, and has not been counted since its fix | lead/test | known | **open**: Not tried; no test |
| B81, [K80](flaky-tests.md) | Three tests of silent runs each failed once, for no proven cause | lead/test | known | **open**: Not tried; no test |
| B81, [K81](flaky-tests.md) | Two tests of slow links and one of a joiner were mended only by inference | lead/test | known | **partly**: The joiner's test failed again, and [its cause](archive/bugs/an-offer-was-no-progress.md) is fixed: `test_the_wait_for_an_offer_leaves_the_first_chunk_a_whole_timeout`. Left: the two tests of slow links |
| B81, [K82](bugs/reported-and-not-yet-reproduced.md) | Under load, a test once saw its late worker evicted as silent | lead/test | known | **open**: Not tried; no test |
| B81, [K84](bugs/a-scalar-misses-parity-on-a-gpu.md) | On a GPU, one test of parity misses its tolerance, though no sum is wrong | lead/test | known | **open**: Not tried; xfail on a GPU, in `tests/pytorch/test_parity.py` |
| B81, [K88](reviews/changed-tests-33371fbe-to-04ed5a7d.md) | The check that nobody starves allows three skips for each worker, where it allowed two in all | lead/test | known | **partly**: [Restored tests](reviews/restored-fault-tests.md): two skips in a row, in all labs. Left: a worker that stays slow, and the cap of 3%, which contradict other fault tests |
| B4, [K90](reviews/changed-tests-33371fbe-to-04ed5a7d.md) | The recognizer's gate of 1% got fresh seeds after failing at 1.01% | lead/test | known | **partly**: The gate runs its first seeds, and the guide says that it last failed. Left: [only three seeds of one row](gates-on-the-frozen-bits.md#the-gates) have run again, at +0.8% ± 1.1; no test |
| B76, [K91](reviews/changed-tests-33371fbe-to-04ed5a7d.md) | The simulator excuses a majority that restarts elsewhere and a lost last round, and gives sick schedules 600 s more to heal | lead/test | known | **partly**: [Restored tests](reviews/restored-fault-tests.md): two excuses are gone. Left: the majority that restarts elsewhere, which is K29 |
| B81, [K92](promise-checks.md) | After failing, the checks of sums came to allow a `join` that refuses its overwritten state, and an ignored load that touches the state | lead/test | known | **partly**: [Restored tests](reviews/restored-fault-tests.md): only a load that really was ignored may touch the state. Left: the refusing `join`, where the old rule was wrong |
| B76, [K94](reviews/changed-tests-of-the-fleet.md) | After failing, the lab counts more workers as abstainers, so a step can sum one gradient with `min_workers=3` | lead/test | known | **open**: Not restored, since abstainers are documented to count. The guide now names this case; no test |
| a trace lacks a step | Once, on cores that were overloaded about tenfold, `test_a_trace_shows_who_is_slow_and_that_the_others_wait` saw one step of compute for the slow worker, and not two | lead/test | new | **open**: An epoch's end was suspected, but twelve runs near one passed. The test is unchanged |
| a worker fails in `join` under load | Twice under that load, a script for a full `/dev/shm` lost a worker in `join`, before its fault. Thirteen later runs passed | lead/test | new | **open**: The logs were not kept; no test |
| a bystander is named with the dead | Once, on starved cores, `test_a_script_that_another_library_ends_first_is_not_named` saw both workers named | lead/test | new | **open**: Not traced; no test |
| a slow member sent too much | Once, under load, `test_a_slow_worker_that_must_stay_sends_half_as_much_until_it_is_healthy` counted about one probe too many bytes | lead/test | new | **open**: By inference, a retest fell among its four steps. There was no log; no test |
| [B15](promises.md) | A gradient once counted though its call raised `StaleGradient`. Where `counted` is `None`, a script cannot know whether to repeat its batch | lead/test | known | **open**: Twelve later cases of `counted` were all right; no test |
| [B18](bugs/a-kill-in-an-epochs-evaluation-skips-it.md) | Trainer with persistent loader processes once resumed to other weights. Lightning, resumed at `max_steps`, skips its last validation | lead/test | known | **open**: Not tried; no test |
| [B20](where-the-time-goes.md) | No save of full size has been seen to end on 256 machines, and a pause's exact save once missed its 30 s on starved ones | lead/test | known | **open**: Not tried; no test |
| [B38](promises.md) | After a cut with a returning worker, four runs passed the bound on recovery, and one had no whole ring in 80 s | lead/test | known | **open**: Not tried; no test |
| [B75](promises.md) | Three jobs waited without end after S3's disk had been full, and two checks of agents crashed their judge | lead/test | known | **open**: Not traced; no test |
| [B77](promise-checks.md) | With `straggler_wait=inf`, reset links once changed later bits, and a benchmark's mean error once passed its limit | lead/test | known | **open**: Not tried; no test |
| [B80](archive/fixed-bugs.md) | 39 closed rows of losses, wrong results or security cite a removed test, or none | lead/test | known | **open**: Not tried |
| B28, [K96](bugs/a-scripts-own-hazards.md) | A script's own loop has DDP's hazards: a restart overwrites saves or lacks unsaved state, a stream repeats samples, unequal micro-batches weigh alike, and sums include a sampler's padding | loss | known | **stock**: A script's own hazards are DDP's. `test_ddp_sums_a_samplers_padding_and_weighs_unequal_micro_batches_alike` |
| B28, [all restart overwrites checkpoint](bugs/a-restarts-own-torch-save.md) | After a restart of all, a script that does not resume replaces its own `torch.save` file with an earlier step | loss | known | **stock**: The script's own torch.save. `test_under_ddp_a_restart_that_does_not_resume_saves_over_a_later_step` |
| B22, [leavers end a job whose others are paused](bugs/a-cut-off-leaver-ends-the-job.md) | All members leave while the others are evicted, `leave()` returns `True`, and the job is dead | loss | new | **impossible**: Only the leavers hold the last step. `leave()` now raises `RingDead`, so that the script can save. `test_the_last_members_are_told_that_the_job_ends_though_they_need_no_flush`. A later reading doubts this verdict, and no fix has been tried since |
| B12, [K9](archive/bugs/an-empty-store-hides-a-silent-run.md) | A first launch on other machines, on a store that has lost the job, runs beside a cut-off old run until that reaches the store or its lease ends | wrong | known | **fixed**: A first launch on an empty store waits out the lease, or for `ringsum init`. Not covered: a store on loopback that a tunnel opens to other machines; an etcd restored from a backup whose init key is kept. `test_no_launch_steps_beside_a_cut_off_run_that_the_store_has_forgotten`, `test_a_first_launch_on_a_new_store_begins_once_someone_says_so`. A later reading doubts this verdict, and no fix has been tried since |
| B12, [K8](bugs/an-etcd-member-with-an-old-disk.md) | One etcd member with an old disk can let both sides of a cut commit, if each has `min_workers` | wrong | known | **fixed**: `a_member_that_does_not_show_the_value_does_not_vouch_for_it`. No client can see two stores behind one URL, or a restored memory; xfail `one_side_of_a_cut_goes_on_though_etcd_loses_a_write_and_shows_no_sign`. A later reading doubts this verdict, and no fix has been tried since |
| B14, [K14](bugs/undeclared-state-is-lost.md) | A fault loses state that a `Job` has not declared, and `join` misses a change of state between `begin` and `finish` | wrong | known | **stock**: DDP loses unsaved state too. `test_under_ddp_a_restart_loses_state_that_was_not_saved`. A later reading doubts this verdict, and no fix has been tried since |
| B72, [a resume sorts an objects state](bugs/a-load-sorted-an-objects-state.md) | A resume gives an object its state in alphabetical order | wrong | known | **impossible**: 0.2.0 lost the order; that load is now refused until accepted. `test_a_sorted_state_whose_order_is_lost_is_refused_until_that_is_accepted` |
| B27, [a frameworks resume at another size](bugs/a-frameworks-resume-at-another-size.md) | A framework's resume inside an epoch, on another number of workers, repeats and misses samples | wrong | known | **stock**: Stock Trainer repeats and misses samples; ringsum goes on at the sample of a plain shuffle (repeating less than a step) or refuses. `test_stock_trainer_repeats_and_misses_samples_when_it_resumes_on_fewer_workers`, `test_a_shuffled_epoch_ends_whole_on_fewer_workers`, `test_a_scripts_own_order_is_refused_inside_an_epoch_on_fewer_workers` |
| B27, [an order cannot be drawn again](bugs/an-order-that-cannot-be-drawn-again.md) | A framework's resume repeats and misses samples if the order depends on unsaved state | wrong | new | **stock**: Stock Trainer does it in silence; ringsum refuses, a sampler before any save. `test_stock_trainer_repeats_and_misses_samples_of_an_order_that_it_cannot_draw_again` |
| B17, [a kill skips an evaluation](bugs/a-kill-in-an-epochs-evaluation-skips-it.md) | As under DDP, a kill after a checkpoint by steps at an epoch's last skips that epoch's evaluation | wrong | new | **stock**: The partial repair is gone. `test_stock_trainer_skips_the_evaluation_after_a_checkpoint_at_an_epochs_last_step`, `test_trainers_evaluations_after_a_kill_are_those_of_its_own_ddp`. A later reading doubts this verdict, and no fix has been tried since |
| B17, [lightning time limit drops an epoch](bugs/lightnings-time-limit-dropped-an-epochs-rest.md) | Lightning's time limit dropped the rest of an epoch | wrong | new | **stock**: The partial repair is gone. `test_stock_lightning_drops_the_rest_of_an_epoch_in_which_it_was_stopped`. A later reading doubts this verdict, and no fix has been tried since |
| B17, [lightning resumed epoch skips a plateau scheduler](bugs/a-resumed-epoch-skipped-a-plateau-scheduler.md) | Lightning's resumed epoch did not step a plateau scheduler | wrong | new | **stock**: The promise and the repair are withdrawn; rates equal those of DDP's resume. `test_lightning_goes_on_from_every_checkpoint_with_the_unbroken_fits_batches`. A later reading doubts this verdict, and no fix has been tried since |
| B14, [unseen changes (own)](bugs/an-own-schedulers-change-went-unseen.md) | A resume undoes a change to a script's own scheduler | wrong | new | **stock**: A script's own scheduler gets its old settings back, as in PyTorch; `config=` has the change refused. `test_a_change_to_code_gives_the_rates_of_a_resume_in_plain_pytorch`, `test_a_change_whose_rates_cannot_be_told_is_refused_before_any_step`. A later reading doubts this verdict, and no fix has been tried since |
| [lightning resume misses a sampler that lists in set epoch](bugs/lightnings-resume-did-not-repeat-set-epoch.md) | Lightning's resume did not repeat the script's `set_epoch` | wrong | new | **stock**: ringsum refuses that resume. `test_stock_lightning_resumes_in_an_epoch_without_the_hook_that_told_its_sampler`, `test_lightning_refuses_a_resume_whose_sampler_the_script_has_not_told` |
| B17, [eval on start stops a resume early](bugs/eval-on-start-stops-a-resume-early.md) | With `eval_on_start`, Trainer's resume makes one more evaluation, which counts towards an early stop | wrong | new | **stock**: Same evaluations as DDP. `test_stock_trainers_eval_on_start_stops_a_resume_early`. A later reading doubts this verdict, and no fix has been tried since |
| B31, [K21](../docs/guarantees.md) | A bit that flips in a gradient is summed unseen | wrong | known | **impossible**: A finite value that changed before the script handed it in is as valid a gradient as any other |
| [B29](comparing-data.md) | A decoder that is killed alone yields a short item, which counts | wrong | known | **stock**: `test_a_decoder_that_is_killed_alone_gives_what_it_gives_under_a_stock_dataloader` |
| B22, [K30](bugs/a-cut-off-leaver-ends-the-job.md) | With `min_workers=1`, a worker that leaves while the others are cut off evicts them all and exits, which ends the job | crash | known | **impossible**: The job still ends if the others stay away past the stay (proof 1), but leave() raises RingDead. `test_the_last_member_is_told_that_the_job_ends_though_the_other_is_written_off`, `a_job_outlives_a_leaver_that_was_cut_off_from_all_the_rest`. A later reading doubts this verdict, and no fix has been tried since |
| B54, [K39](bugs/two-close-pauses-count-as-one.md) | In lockstep, two pauses under 0.1 s apart count as one, and can end the job | crash | known | **impossible**: if the worker sends nothing between them. Measured, a gap of 3 ms suffices. The first case, on a loaded machine, was not traced |
| B35, [a hang among abstainers costs a timeout](bugs/steps-with-no-member-run-away.md) | Once all others have abstained for three steps, a hung script costs `step_timeout`, whatever `straggler_wait` says | promise | caused by a fix | **impossible**: Nobody can tell a hung script from a late gradient; now documented. `test_a_hung_script_is_evicted_and_not_skipped_while_all_others_abstain`. A later reading doubts this verdict, and no fix has been tried since |
| B72, [an unfinished checkpoint stays](removal-by-record.md#two-promises-of-020-that-stay-narrower) | After all die in a save, the next launch names the unfinished checkpoint, where 0.2.0 removed it | promise | caused by a fix | **impossible**: It cannot be told from a confirmed save beside a restored log |
