# Bugs that were fixed after 0.3.0

Each account has the cause, the fix, its cost and its test. [The known issues](../known-issues.md) have the rest. The verdicts are model-labelled.

| bug | origin |
|---|---|
| [A batch of a class hides a stream's other order](../bugs/a-batch-class-hides-another-order.md) | new |
| [A batch that fails a GAN's second turn ends the job](../bugs/a-batch-that-fails-a-gans-second-turn-ends-the-job.md) | new |
| [A batch that hangs is never dropped by a small job](../bugs/a-batch-that-hangs-is-never-dropped-by-a-small-job.md) | new |
| [A block-sparse tensor could not be saved](../bugs/a-block-sparse-tensor-cannot-be-saved.md) | caused by a fix |
| [A changed schedule of transformers' was not refused](../bugs/a-changed-warm-up-schedule-is-not-refused.md) | new |
| [A closed worker's place was kept for ever](../bugs/a-closed-workers-place-is-kept-for-ever.md) | new |
| [A crash after SIGUSR1 ends the launch](../bugs/a-crash-after-sigusr1-ends-the-launch.md) | new |
| [A crashing host condemns a stream's good batches](../bugs/a-crashing-host-condemns-a-streams-good-batches.md) | new |
| [A deadline bends a mix's shares](../bugs/a-deadline-bends-a-mixs-shares.md) | new |
| [A deadline's quota grows while gradients are examined](../bugs/a-deadlines-quota-grows-while-gradients-are-examined.md) | new |
| [A discard of one tensor blocked every hand-over](../bugs/a-discard-of-one-tensor-blocks-every-hand-over.md) | new |
| B37, [A drain in a resume](../bugs/a-drain-in-a-resume.md) | known |
| [A failed job exits as if it had paused](../bugs/a-failed-job-exits-as-if-paused.md) | new |
| [A faulty host condemns good batches](../bugs/a-faulty-host-condemns-good-batches.md) | new |
| [A save was confirmed that the folder did not have](../bugs/a-final-save-is-confirmed-and-is-not-in-the-log.md) | new |
| [A first evaluation's hiccup picks the wrong best](../bugs/a-first-evaluations-hiccup-picks-the-wrong-best.md) | new |
| [A flush beside an owed round delivered nothing](../bugs/a-flush-beside-an-owed-round-delivers-nothing.md) | new |
| [A request was forgotten when its worker went](../bugs/a-flush-is-forgotten-when-its-requester-goes.md) | new |
| [A fork that was cut short started from nothing](../bugs/a-fork-that-is-cut-short-starts-from-nothing.md) | new |
| [A free place keeps a stuck ring from its restart](../bugs/a-free-place-keeps-a-stuck-ring-from-its-restart.md) | new |
| B84, [A full disk ends the coordinator](../bugs/a-full-disk-ends-the-coordinator.md) | known |
| B7, [A full disk under TensorBoard's folder cost the whole log](../bugs/a-full-log-folder-costs-the-whole-log.md) | known |
| [A full shared memory keeps the coordinator down](../bugs/a-full-shared-memory-keeps-the-coordinator-down.md) | new |
| [A full store let the ring's lease lapse](../bugs/a-full-store-let-the-lease-lapse.md) | caused by a fix |
| [A GAN ended far from its data](../bugs/a-gan-ends-far-from-its-data.md) | new |
| [A GAN's resume under Accelerate repeated a batch](../bugs/a-gans-resume-under-accelerate-repeats-a-batch.md) | new |
| [`state_dict()` lets a signal handler save weights that are half copied](../bugs/a-handlers-save-gets-half-a-copy.md) | new |
| [A healed cut kills workers that are back](../bugs/a-healed-cut-kills-workers-that-are-back.md) | new |
| [A hung health check holds up a restart](../bugs/a-hung-health-check-holds-up-a-restart.md) | new |
| [A job of join succeeds without rank 0](../bugs/a-job-of-join-succeeds-without-rank-0.md) | new |
| [A job of join without a quorum is never restarted](../bugs/a-job-of-join-without-a-quorum-is-never-restarted.md) | new |
| [A last corrupt shard never has a second try](../bugs/a-last-corrupt-shard-never-has-a-second-try.md) | new |
| [A late value that could not be saved cost the whole run](../bugs/a-late-score-that-cannot-be-saved-costs-the-whole-run.md) | new |
| [A late worker's request was dropped](../bugs/a-late-workers-request-for-a-flush-is-dropped.md) | new |
| [A launch succeeds without a step](../bugs/a-launch-succeeds-without-a-step.md) | new |
| B64, [The lease would throttle a versioned bucket](../bugs/a-lease-throttles-a-versioned-bucket.md) | known |
| [A leave that timed out kept its place](../bugs/a-leave-that-times-out-keeps-its-place.md) | new |
| [A leaver could flush into another worker's optimizer](../bugs/a-leaver-flushes-into-anothers-optimizer.md) | new |
| [A leaver with an old model was told to save it](../bugs/a-leaver-with-an-old-model-is-told-to-save-it.md) | new |
| [A leaver's place went to a worker that had been replaced](../bugs/a-leavers-place-went-to-a-replaced-worker.md) | caused by a fix |
| [A load before a flush left the owed sum behind](../bugs/a-load-before-a-flush-leaves-the-owed-sum-behind.md) | new |
| [A load cast an optimizer's nested tensors](../bugs/a-load-casts-an-optimizers-nested-tensors.md) | new |
| [A load that changed strides never rejoined](../bugs/a-load-that-changes-strides-never-rejoins.md) | caused by a fix |
| [A loss that fails off the first process spins for ever](../bugs/a-loss-that-fails-off-the-first-process-spins-for-ever.md) | new |
| [A mix never trains on its slow stream](../bugs/a-mix-never-trains-on-its-slow-stream.md) | new |
| [A mix spins on a source that is left out](../bugs/a-mix-spins-on-a-source-that-is-left-out.md) | new |
| [A mix's source with short shards loses its share](../bugs/a-mixs-source-with-short-shards-loses-its-share.md) | new |
| [A NumPy time made every checkpoint unreadable](../bugs/a-numpy-time-makes-every-checkpoint-unreadable.md) | new |
| [A packed shard got other rows' gradients](../bugs/a-packed-shard-gets-another-rows-gradient.md) | new |
| [A passing fault after a resume drops sound batches](../bugs/a-passing-fault-after-a-resume-drops-sound-batches.md) | new |
| [A passing stall ends a job without restarts](../bugs/a-passing-stall-ends-a-job-without-restarts.md) | caused by a fix |
| B67, [A pause between generations fails](../bugs/a-pause-between-generations.md) | known |
| [A pause failed the worker that was outside](../bugs/a-pause-fails-the-worker-that-is-outside.md) | new |
| [A pause kills the workers that end last](../bugs/a-pause-kills-the-workers-that-end-last.md) | new |
| [A purge by last use locked the folder](../bugs/a-purge-by-last-use-locks-the-folder.md) | new |
| [A relaunch without a state was refused by a dying ring](../bugs/a-relaunch-without-state-was-refused-by-a-dying-ring.md) | caused by a fix |
| [A call that is repeated after Ctrl-C counts a gradient from before a copy](../bugs/a-repeated-call-counts-a-stale-gradient.md) | new |
| [A replaced run took the store back](../bugs/a-replaced-run-took-the-store-back.md) | caused by a fix |
| [A replica's deadly batch takes a healthy one with it](../bugs/a-replicas-deadly-batch-takes-a-healthy-one-with-it.md) | new |
| [A replica's hook doubles an earlier pass's gradient](../bugs/a-replicas-hook-doubles-an-earlier-pass.md) | new |
| [A replica's processes raced in `ringsum_state.save`](../bugs/a-replicas-processes-race-in-ringsum-state-save.md) | new |
| [A restart dropped a raised limit](../bugs/a-restart-drops-a-raised-limit.md) | new |
| [A restart ends a ring of join that could go on](../bugs/a-restart-ends-a-ring-of-join-that-could-go-on.md) | caused by a fix |
| [A resume between a GAN's turns loses batches](../bugs/a-resume-between-a-gans-turns-loses-batches.md) | new |
| [A resume from slow storage multiplied its reads, and failed](../bugs/a-resume-from-slow-storage-multiplies-its-reads-and-fails.md) | new |
| [A resume from the newest file took a removed save](../bugs/a-resume-from-the-newest-file-takes-a-removed-save.md) | new |
| [A resume pruned a sparse tensor's pattern](../bugs/a-resume-prunes-a-sparse-tensors-pattern.md) | new |
| [A resume starves a mix's rare stream](../bugs/a-resume-starves-a-mixs-rare-stream.md) | new |
| [A resume took other validation data in silence](../bugs/a-resume-takes-other-validation-data-in-silence.md) | new |
| [A resume with a layer unfrozen crashed](../bugs/a-resume-with-a-layer-unfrozen-crashes.md) | new |
| [A resume with fewer micro-batches parts a GAN's turns](../bugs/a-resume-with-fewer-micro-batches-parts-a-gans-turns.md) | new |
| [A resumed stateless job could not take a worker back](../bugs/a-resumed-stateless-job-cannot-take-a-worker-back.md) | new |
| B43, [A ring waits for a worker that is never restarted](../bugs/a-ring-waits-for-a-worker-that-is-never-restarted.md) | known |
| [A save copied all of a state's plain tensors](../bugs/a-save-copies-all-of-a-states-plain-tensors.md) | new |
| [A schedule of step sizes is asked past the end](../bugs/a-schedule-of-step-sizes-is-asked-past-the-end.md) | new |
| [A score that is not finite spoils the totals](../bugs/a-score-that-is-not-finite-spoils-the-totals.md) | new |
| [A script's hook ran before the correction](../bugs/a-scripts-hook-ran-before-the-correction.md) | caused by a fix |
| [A discarded step comes back through a restart that has missed an earlier discard](../bugs/a-second-discard-leaks-through-a-restart.md) | new |
| [A second SIGTERM kills a local job's save](../bugs/a-second-sigterm-kills-a-local-jobs-save.md) | new |
| [A second stage's optimizer was never seen](../bugs/a-second-stages-optimizer-is-never-seen.md) | new |
| [A shard that is slow to fetch is dropped](../bugs/a-shard-that-is-slow-to-fetch-is-dropped.md) | caused by a fix |
| [A short fleet's restart is not counted](../bugs/a-short-fleets-restart-is-not-counted.md) | new |
| B82, [A short ring had nobody to name](../bugs/a-short-ring-has-nobody-to-name.md) | known |
| [A shrunken job succeeds without some ranks](../bugs/a-shrunken-job-succeeds-without-some-ranks.md) | new |
| [A shrunken job waits for hosts that it gave up](../bugs/a-shrunken-job-waits-for-hosts-that-it-gave-up.md) | new |
| [A rollback's skip ignores uneven quotas](../bugs/a-skip-ignores-uneven-quotas.md) | new |
| [A slow confirmation asked ever more workers](../bugs/a-slow-confirmation-asks-ever-more-workers.md) | new |
| [A slow survivors' save was dropped in silence](../bugs/a-slow-survivors-save-is-dropped-in-silence.md) | new |
| [A smaller batch for an evaluation was refused](../bugs/a-smaller-evaluation-batch-is-refused.md) | caused by a fix |
| [A spare's data is never compared](../bugs/a-spares-data-is-never-compared.md) | new |
| [A stale copy kept joiners out of a blocked ring](../bugs/a-stale-copy-keeps-joiners-out-of-a-blocked-ring.md) | new |
| [A stale write-off was told to no other member](../bugs/a-stale-write-off-is-told-to-no-other-member.md) | new |
| [A state that could not be saved was refused only after training](../bugs/a-state-that-cannot-be-saved-is-refused-after-training.md) | new |
| [A stateless newcomer during a save stalled the job](../bugs/a-stateless-newcomer-during-a-save-stalls-the-job.md) | new |
| [A stateless restart after an owed round never got in](../bugs/a-stateless-restart-after-an-owed-round-never-gets-in.md) | new |
| [A store that took no writes turned a pause into a halt](../bugs/a-store-that-takes-no-writes-turns-a-pause-into-a-halt.md) | new |
| [A stream's bad gradient is never dropped](../bugs/a-streams-bad-gradient-is-never-dropped.md) | new |
| [A stream's step shrinks with the fleet](../bugs/a-streams-step-shrinks-with-the-fleet.md) | new |
| [A survivor could be its own witness](../bugs/a-survivor-is-its-own-witness.md) | new |
| [A survivors' checkpoint went though `keep` covered it](../bugs/a-survivors-checkpoint-goes-though-keep-covers-it.md) | new |
| [A table with rare rows ended worse](../bugs/a-table-with-rare-rows-ends-worse.md) | new |
| B26, [A very wide matrix loaded a few owners](../bugs/a-very-wide-matrix-loaded-a-few-owners.md) | caused by a fix |
| [A warm spare is never checked again](../bugs/a-warm-spare-is-never-checked-again.md) | new |
| [A warm spare skips rank 0's export](../bugs/a-warm-spare-skips-rank-0s-export.md) | new |
| [A warned worker holds up an epoch's end](../bugs/a-warned-worker-holds-up-an-epochs-end.md) | new |
| [A worker that was evicted as slow ignored SIGTERM](../bugs/a-worker-evicted-as-slow-ignores-sigterm.md) | new |
| [A worker in backoff could not leave](../bugs/a-worker-in-backoff-cannot-leave.md) | new |
| [After two replacements, one freeze blocked a restarted store](../bugs/after-two-replacements-one-freeze-blocks-a-restarted-store.md) | new |
| [Agents look for a named ring in the wrong place](../bugs/agents-look-for-a-named-ring-in-the-wrong-place.md) | caused by a fix |
| [An autoencoder learned more slowly](../bugs/an-autoencoder-learns-more-slowly.md) | new |
| [A late founder replays over later weights if the job's first step had no gradient](../bugs/an-empty-first-step-lets-steps-be-applied-twice.md) | new |
| [An epoch whose batches all fail is passed over](../bugs/an-epoch-whose-batches-all-fail-is-passed-over.md) | caused by a fix |
| [An evaluation ended a job whose adapters merge](../bugs/an-evaluation-ends-a-job-whose-lora-merges.md) | new |
| [An export of an inner module lost its layers' versions](../bugs/an-export-of-a-module-loses-its-layers-versions.md) | new |
| [An odd, very wide matrix made a panic](../bugs/an-odd-very-wide-matrix-made-a-panic.md) | caused by a fix |
| [An old SpeechBrain checkpoint was refused](../bugs/an-old-speechbrain-checkpoint-is-refused.md) | caused by a fix |
| [An outage at a shard's end blocks it for good](../bugs/an-outage-at-a-shards-end-blocks-it-for-good.md) | new |
| [The watch for signalled outsiders cut an ordinary leave short](../bugs/an-outsiders-signal-cut-an-ordinary-leave-short.md) | caused by a fix |
| [An uncompressed job never made its owed round](../bugs/an-uncompressed-job-never-makes-its-owed-round.md) | new |
| ["best" was not the model that was scored](../bugs/best-is-not-the-model-that-was-scored.md) | new |
| [A drain by a worker's name hits another host](../bugs/drain-by-a-workers-name-hits-another-host.md) | new |
| [etcd's metrics port has its own scheme](../bugs/etcds-metrics-port-has-its-own-scheme.md) | new |
| [Exit codes after a warning are misread](../bugs/exit-codes-after-a-warning-are-misread.md) | caused by a fix |
| [Fabric confirmed saves that its restart refused](../bugs/fabric-confirms-saves-that-its-restart-refuses.md) | new |
| [Fabric took the step of a warm start](../bugs/fabric-takes-the-step-of-a-warm-start.md) | caused by a fix |
| [Features in their own units ended worse](../bugs/features-in-their-own-units-end-worse.md) | new |
| [`flush_epochs` missed an epoch's end](../bugs/flush-epochs-misses-an-epochs-end.md) | new |
| [Hosts that are gone hold up a launch without restarts](../bugs/gone-does-not-start-a-launch-without-restarts.md) | caused by a fix |
| [Three hung neighbours failed a resume](../bugs/hung-neighbours-fail-a-resume.md) | caused by a fix |
| [`InPlace` left a tensor stale](../bugs/in-place-leaves-a-tensor-stale.md) | new |
| [`job.unit` reseeds the update after a resume](../bugs/job-unit-reseeds-the-update-after-a-resume.md) | new |
| [Late buffers kept a restarted worker out](../bugs/late-buffers-keep-a-restarted-worker-out.md) | caused by a fix |
| [Late hosts run a finished job again](../bugs/late-hosts-run-a-finished-job-again.md) | new |
| [Late statistics made checkpoints that could not be resumed](../bugs/late-statistics-make-checkpoints-that-cannot-be-resumed.md) | new |
| [`leave()` in backoff wrote the residual off](../bugs/leave-in-backoff-writes-the-residual-off.md) | new |
| [`leave_out=` was ignored for a sampler's tensors](../bugs/leave-out-is-ignored-for-a-samplers-tensors.md) | new |
| [`leave()` wrote off the residual of a worker that was evicted as slow](../bugs/leave-writes-off-the-residual-of-a-worker-evicted-as-slow.md) | new |
| [Leavers just after a save did not stay for `min_workers`](../bugs/leavers-just-after-a-save-do-not-stay-for-min-workers.md) | new |
| [Newcomers made a slow save upload itself again](../bugs/newcomers-make-a-slow-save-upload-itself-again.md) | new |
| [Numbered parts lost their fallback](../bugs/numbered-parts-lose-their-fallback.md) | caused by a fix |
| [Old spares take their launch for abandoned](../bugs/old-spares-take-their-launch-for-abandoned.md) | new |
| [One death and an empty store ended a ring with absentees](../bugs/one-death-and-an-empty-store-end-a-ring-with-absentees.md) | new |
| [One faulty host drops good evaluation batches](../bugs/one-faulty-host-drops-good-evaluation-batches.md) | new |
| [One more trained module drops every owed sum](../bugs/one-more-ring-drops-every-owed-sum.md) | new |
| [One slow batch keeps a stream's epoch open](../bugs/one-slow-batch-keeps-a-streams-epoch-open.md) | new |
| [One source's outage bends a mix](../bugs/one-sources-outage-bends-a-mix.md) | new |
| [One torn file of two left no whole checkpoint](../bugs/one-torn-file-of-two-leaves-no-whole-checkpoint.md) | new |
| [Pruning old saves made no room](../bugs/pruning-old-saves-makes-no-room.md) | new |
| B2, [Under its `tp_plan`, Qwen3 miscounts micro-batches](../bugs/qwen3s-plan-miscounts-micro-batches.md) | known |
| [Refused newcomers stopped a healthy job](../bugs/refused-newcomers-stop-a-healthy-job.md) | new |
| [Removed saves stayed for ever](../bugs/removed-saves-stay-for-ever.md) | new |
| [Removing what a listing showed freed nothing](../bugs/removing-what-a-listing-shows-frees-nothing.md) | new |
| [Restarts kept a job that could not save from failing](../bugs/restarts-keep-a-job-that-cannot-save-from-failing.md) | new |
| [Restarts put off a timed save for ever](../bugs/restarts-put-off-a-timed-save-for-ever.md) | new |
| [Restarts renew an unreadable batch's ten minutes](../bugs/restarts-renew-an-unreadable-batchs-ten-minutes.md) | new |
| [`resume_at` sends a finite stream back to its first epoch](../bugs/resume-at-rewinds-a-finite-stream.md) | new |
| [Scattered bad batches end a job with large steps](../bugs/scattered-bad-batches-end-a-job-with-large-steps.md) | new |
| [Short shards multiply a deadly batch's deaths](../bugs/short-shards-multiply-a-deadly-batchs-deaths.md) | new |
| [Short shards shrink every step](../bugs/short-shards-shrink-every-step.md) | new |
| [Spares end a job that has only lost the store](../bugs/spares-end-a-job-that-only-lost-the-store.md) | new |
| [Spares start a second run beside a live one](../bugs/spares-start-a-second-run-beside-a-live-one.md) | new |
| [States went to rings by their position](../bugs/states-go-to-rings-by-position.md) | caused by a fix |
| [`step_seconds` skews a mix](../bugs/step-seconds-skews-a-mix.md) | new |
| [Stock PowerSGD aborted a test's process](../bugs/stock-powersgd-aborts-a-tests-process.md) | new |
| [Survivors' saves filled the disk](../bugs/survivors-saves-fill-the-disk.md) | new |
| [The cleaner of dead nodes lacks a permission](../bugs/the-cleaner-of-dead-nodes-lacks-a-permission.md) | new |
| [The commands passed over a survivors' save](../bugs/the-commands-pass-over-a-survivors-save.md) | new |
| [The drill misses a counter with a period of three](../bugs/the-drill-misses-a-period-of-three.md) | new |
| [The hook permutes `channels_last` gradients](../bugs/the-hook-permutes-channels-last-gradients.md) | new |
| [The launcher skips the check of shared memory](../bugs/the-launcher-skips-the-check-of-shared-memory.md) | new |
| [The metric of spares counts unfit hosts](../bugs/the-metric-of-spares-counts-unfit-hosts.md) | new |
| [The report blames hosts for a drain and a resize](../bugs/the-report-blames-hosts-for-a-drain-and-a-resize.md) | new |
| [The survivors' save kept restarts from their copy](../bugs/the-survivors-save-keeps-restarts-from-their-copy.md) | new |
| [`total_weight` runs ahead in a GAN's second turn](../bugs/total-weight-runs-ahead-in-a-gans-second-turn.md) | new |
| [Trainer ended early after a resume on fewer workers](../bugs/trainer-ends-early-after-a-resume-on-fewer-workers.md) | new |
| [Two bad batches hang a job with small steps](../bugs/two-bad-batches-hang-a-job-with-small-steps.md) | new |
| [`RINGSUM_UNCOMPRESSED=true` is ignored](../bugs/uncompressed-true-is-ignored.md) | new |
| [Common vocabularies were refused under both kinds of sharding](../bugs/uneven-shards-are-refused.md) | new |
| B56, [The smaller of two tasks ended above float32](../the-second-moment.md#results) | known |
