# A loader process's children ignore SIGTERM

**Ended:** a loader process no longer ignores SIGTERM. See [the design](../../comparing-data.md). What follows is from before that.

**Fixed in part.** Two earlier fixes were tried and undone, since they turned a hang that shows at once into silent wrong results.

**Found by.** A model that tried `Job` as a user would.

**How it showed.** A `read` that ended its decoder with `terminate()` and `wait()` hung.

**Cause.** The loader ignored the signal, and that is inherited.

**Tried.** Trials of each fix with real signals found what it broke.

| attempt | what it broke |
|---|---|
| A handler in place of ignoring | A signal to the job killed decoders. A half item was trained on, and with a script's own handler the rest of a shard was lost. |
| Also a session of the loader's own, and a second read after a signal | A signal to every process, as Slurm sends it, killed a `Pool`'s process, so the job hung and saved nothing. A decoder under `subprocess.run` was reaped before the handler looked for children, so its half item counted. The launcher's kill of a worker's group missed a hung decoder, and a loader that held the GIL. |

A program cannot tell its parent's SIGTERM from the scheduler's. Not tried: a signalled loader kills its children and exits, and a new one reads the batch.
That races with a signal that reaches the decoder first.

**Now.** As in 0.2.0, a loader ignores SIGTERM and stays in its worker's process group. In a loader, `os.kill` and `os.killpg` send SIGKILL in place of a SIGTERM that the loader's child would ignore.
So `terminate()` and a `Pool`'s `with` block end. The child's code is -9, and a SIGTERM from a shell or from native code is still ignored.

**Test.** `test_a_read_that_terminates_its_decoder_or_its_pool_does_not_wait_for_them`. `test_a_program_that_a_loader_process_starts_is_ended_by_sigterm` is expected to fail. These fail under the second attempt:
`test_a_signal_to_all_processes_spares_a_loaders_pool`, `test_a_signal_to_a_loader_and_its_decoder_cuts_no_item_short` and
`test_killing_a_workers_group_ends_its_loader_and_a_hung_decoder`.
