# A restarted rank 0 has missed files of its own

## How it showed

An unchanged script saved `best.pt` under `rank == 0`. Rank 0 was killed and restarted. If the best step fell in its absence, nobody wrote it. If the best
loss was a plain variable, the new process wrote a worse model over it. All exited 0.

## Cause

A rank 0 that finished was taken to have written everything, whatever steps it had missed.

## Fix

`model.save` does not need rank 0. For scripts without it: in each step, rank 0 tells the others whether it has taken the model's state since the last
one, when not all did, and outside `save`. That is kept in the job's state, so its next process knows. If that process came by a copy of the model, the
job fails at its end unless it declares a result. So it does if the script asks who leads as it trains. Rank 0 warns of this at its first such file.

**Open** where all workers take the state and rank 0 alone writes it, or where rank 0 saves without `state_dict()`. Those make the same calls as a script
that keeps an average and saves only at its end, which a restart does not harm. Watching for writes does not help, since `torch.save` opens its file in
native code, and logs are written too. What is left is to fail every job whose rank 0 was ever restarted, which would end sound jobs.

## Test

`test_all_fail_if_a_restarted_rank_0_has_missed_a_file`. Its case `all` is expected to fail.

## Cost

A script that writes its own checkpoints on rank 0 exits 70 after a restart of that rank, even if no file fell in the gap. Each step sums two more
floats, so workers of the old and the new version cannot share a job.
