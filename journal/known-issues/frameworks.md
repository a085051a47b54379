# Known issues of the integrations

Verdict 1: the right result, or an error before any damage. 2: the script's own order, and plain DDP does the same. 3: still open. The verdicts are model-labelled.

*Kills* is `test_a_job_ends_as_under_ddp_with_the_same_kill`. It runs each framework on ringsum and on stock DDP, kills rank 0 or 1 in a pass or rank 2 in a validation, and compares weights, samples, scores and files.
Its scripts have the habits below. The DDP runs use a launcher that sets torchrun's variables and restarts as torchrun does, and not torchrun itself.
*Own data* is `test_a_scripts_own_sampler_or_stream_gives_ddps_batches_after_a_kill`.

| id | issue | verdict | evidence |
|---|---|---|---|
| F1 | rank 0's export is missing at exit 0 | 1 | kills: every script exports by the rank in its environment, and the others exit 75 when rank 0 dies. |
| F2 | state that only rank 0 keeps is lost | 1 | kills, with such an average under Accelerate and Lightning |
| F3 | a save hook's export is overwritten when a worker joins | 1 | kills: the hook's files are DDP's. |
| F4 | a key that a hook adds on rank 0 is missing | 1 | kills: the resume reads that key. |
| F5 | a stalled writer's own export spoils a later one | 3 | As F11. Within a run the writer has no successor: `test_a_pause_of_the_writer_is_waited_out_and_changes_nothing`. A frozen rank 0 of a replaced run can still finish a file that the script writes itself, which now includes `save_pretrained`. DDP was not run with that fault. |
| W5 | a stream that a global generator shuffles overlaps | 1 | own data, `[transformers-stream]` and `[accelerate-stream]` |
| W6 | a callback's metric has replayed batches | 1 | kills, with such a metric |
| W14 | a callback that applies its state at the start is stale | 1 | kills, with such a callback |
| W15 | a lost evaluation counts samples twice | 1 | kills, in a validation, with a total that no hook clears |
| W16 | a loop of collectives over a dict mixes its values | 1 | kills: Accelerate's script has a key that first comes in a later epoch. |
| W19 | an older Accelerate checkpoint of a last step skips its epoch's end | 3 | One of ace43432 is right: `test_a_checkpoint_from_before_lockstep_resumes_at_its_place[accelerate-last-step-13]`. One from an earlier commit does not say where it was saved, and still resumes after that end. |
| W23 | a validation lacks a lost worker's samples | 1 | kills, in a validation. A validation stream was not run again. |
| W24 | a validation is dealt anew, and a kept `len()` is wrong | 1 | kills: Accelerate's script keeps that length, and each rank's validated samples are DDP's. |
| W25 | Trainer's count of tokens misscales a gradient | 1 | kills, with a loss that has an undivided term |
| W26 | the last epoch lacks batches after a fault | 2 | kills: the samples are DDP's. Trainer lacks none. Stock Lightning repeats an epoch's first batches and lacks its last, unless `resume_in_epoch` is on. A resize was not compared with DDP. |
| W37 | `lost` is too large for a split stream | 1 | These loaders have no `lost` now, and asking for it says so. Own data shows that the batches are right. |
| L9 | a sampler that makes its list late is refused | 1 | own data, `[accelerate-lazy]` and `[lightning-lazy]` |
| L10 | a sampler with its module's generator is refused | 1 | The same tests. ringsum no longer draws a pass, and the huge one was not run again. |
| L17 | a rank is a subclass of `int` | 1 | kills: Trainer's and Lightning's scripts assert its type. |
| L18, L21 | a worker that takes a copy raises | 1 | No copy is taken (the test of a pause). Their own scripts were not run again. |
| L20 | no restart if `on_train_start` takes a batch | 1 | kills: Lightning's rank 0 takes one there. |
| L39 | `fit()` times out after a `test()` has lost a worker | 1 | kills, in a validation: all exit 75 at the loss. Its own script was not run again. |
