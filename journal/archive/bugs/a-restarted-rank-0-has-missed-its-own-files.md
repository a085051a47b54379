# A restarted rank 0 has missed files of its own

**Fixed** where ringsum can see the files. **Given up** where it cannot.

## How it showed

An unchanged script saved `best.pt` under `rank == 0`. Rank 0 was killed and restarted. If the best step fell in its absence, nobody wrote it. If the best
loss was a plain variable, the new process wrote a worse model over it. All exited 0.

## Cause

A rank 0 that finished was taken to have written everything, whatever steps it had missed.

## Fix

`model.save` does not need rank 0. For scripts without it: in each step, rank 0 tells the others whether it has taken the model's state since the last
one, when not all did, and outside `save`. That is kept in the job's state, so its next process knows. If that process came by a copy of the model, the
job fails at its end unless it declares a result. So it does if the script asks who leads as it trains. Rank 0 warns of this at its first such file.

That missed a script in which all take the state and rank 0 alone writes it, and one that saves without `state_dict()`. So rank 0 now also tells whether it has
*written* the state, when not all did. `torch.save` asks registered taggers about each storage, which shows a weight on its way to a file, or any tensor after a
`state_dict()`. For other writers, such as safetensors, the kernel counts the bytes that the thread has written since it took the state: over 1 MB, and a byte for each weight, is a file.

**Given up** for what is left, where ringsum cannot know:

- A file with nothing of that in it. A script that writes its best weights as text to `best.txt`, and one that writes the same text to a log, make the same calls
  to ringsum, PyTorch and the kernel. The first must fail, and the second is the ordinary script that has to survive a restart of rank 0.
- A script whose only files fell in the gap. No process ever ran the lines that write, so its run is that of a script without them.
- A script that declares its result has said that no other file counts.

To fail every job whose rank 0 was ever restarted would cover these, and end sound jobs.

## Test

`test_all_fail_if_a_restarted_rank_0_has_missed_a_file`, whose case `text` is expected to fail,
`test_only_a_scripts_own_pickle_of_the_weights_is_a_sign_of_a_file` and `test_a_state_that_is_written_without_torch_save_is_told_from_one_that_is_only_taken`.

## Cost

A script that writes its own checkpoints on rank 0 exits 70 after a restart of that rank, even if no file fell in the gap. Each step sums four more
floats, so workers of the old and the new version cannot share a job. A rank 0 that alone pickles a weight for something else, such as a broadcast, is taken to write files.

## Attack

With a restart of rank 0, a script exits 0 if all take the state in each step and rank 0 logs it, copies it or loads data in other processes. It
exits 70 without need if all take the state and rank 0 alone pickles any tensor, as for `broadcast_object_list`. It is warned of that in its first steps.
