# A restart could not load the checkpoint that the job began with

**How it showed.** Every restart died for want of the key `ringsum_step` in a file of plain FSDP
(`restart_cannot_load_hsdp_checkpoint`).

**Cause.** It had the job's step already, so its optimizer's state had that key, and `torch.distributed.checkpoint`
demands every key.

**Fix.** In a restarted replica's set-up the key is left out, as it was in the first one's.

**Test.** `a_restart_loads_the_checkpoint_of_plain_fsdp_that_the_job_began_with` in
`tests/pytorch/test_replica_habits.py`.

**Cost.** None.

**Attack.** The fix was read and its test rerun, and no flaw was found. No other variant was run.
