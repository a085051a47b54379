# Two kinds of script could never restart a worker

**Fixed** for a series of checkpoints, and for a Gloo group. **Given up** for other paths.

## How it showed

`rotated_checkpoint_bars_every_restart`, `restart_can_never_return` and `gloo_restart_hangs`.

## Cause

A restarted worker is given the path that set-up first broadcast, which may have been rotated away. And it cannot join a Gloo or
NCCL group, so it waited for ever.

## Fix

An early error was rejected for both. It would end, at their first resume, jobs that keep every checkpoint, and refuse every script that
leaves `init_process_group("gloo")` in and never calls that group.

The source of a broadcast notes which of its objects are the latest of a series of checkpoints. If such a path is gone, a restart is given the
latest of now (`rotation.py`), and the job's copy overrides it as it does any other.

The first workers publish that their default group is foreign. A restart's `init_process_group` then makes a stand-in (`foreign.py`), which
passes the set-up's barriers and raises in any other call, with the line to change. NCCL has not been run.

The path may be inside a dict, a list or a `Namespace`. A fraction in a name is a score, and the file that was written last is then the latest.

**Given up:** names that differ in more than numbers. Nothing says which other file may stand for one, and a wrong one would be loaded in silence.
A hard link would keep 14 GB that the script has deleted, for good if the job is killed, and in a folder that the script lists to find its checkpoints.

## Test

`test_a_worker_restarts_though_the_checkpoint_that_was_broadcast_is_gone` and `test_a_worker_restarts_in_a_script_whose_default_group_is_gloo`.
Also `test_a_worker_restarts_though_the_best_checkpoint_in_its_settings_is_gone`. Expected to fail: `test_a_checkpoint_that_is_named_by_a_hash_has_a_successor`.

## Cost

A broadcast of objects carries one more part. A worker that makes a Gloo group asks the store first. A restart that is given a
later checkpoint searches its process once more.

## Attack

**Three new bugs, fixed.** Each had turned a crash or a hang into silence.

- A restart loaded the later checkpoint into a teacher, and trained on with it. It now raises if it was given one and has an untracked second model:
  `test_a_restart_that_may_have_loaded_a_later_checkpoint_into_a_teacher_is_refused`. What a script keeps of that file in plain variables is not seen.
- The stand-in passed barriers in and after the loop, which the others had yet to come to. It now raises there:
  `test_the_stand_in_for_gloo_passes_no_barrier_after_the_set_up`.
- Workers that were launched while the job's last run still answered took the stand-in, and could begin a new job on it, in which no barrier
  waited. They now raise: `test_a_new_job_does_not_begin_on_the_stand_in_that_a_lingering_one_has_caused`, which fakes that answer.

**The first of those fixes had a bug, fixed.** It took the model's own frozen layers for a second model, so no such script could restart after a
rotation. The job's copy overrides them, and they are now passed over: `test_a_frozen_layer_is_no_second_model`.
That was attacked by reading, and nothing was found: a frozen teacher inside the model is overridden by the copy, and is in the fingerprint.

`restart_can_never_return` fails on overloaded cores, and that was traced. The restart takes 2 s from wrapping to its first steps, where it takes 0.4 s
on idle ones. It then replays no faster than the job steps, since the script sleeps in every turn, and the job ends after 200 steps. It is told so.

**Looking inside lists had a bug, fixed.** A broadcast list of data files such as `utt-00001.pt` cost a listing and a `stat` of the folder's files for each: 0.6 s
in a folder of 20,000 on busy cores, so minutes for 256. And the last of them could be given another file as its successor. More than three files of one folder are
now taken for data, and only ties are `stat`ed: `test_a_list_of_data_files_is_not_searched_for_checkpoints`.
That was attacked by reading. Settings that name four checkpoints of one folder now have no successor, and a restart that loads a deleted one fails aloud.
