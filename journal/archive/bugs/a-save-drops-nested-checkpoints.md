# A folder's save deleted earlier saves that lay two levels down

**Fixed.** A tester of operations found it.

**How it showed.** `save(write, "out")`, where `write` made `ckpt/step-N.npy`, deleted every earlier step's file, with no fault and no warning. One level higher, the same script raised.

**Cause.** `check_nothing_is_lost` compared only the top level of names.

**Fix.** It goes into every folder that both have.

**Test.** `test_a_folder_is_not_replaced_at_the_cost_of_a_save_deep_inside_it`. The finder's script is OK.

**Cost.** A save under a name that is reused raises `SaveFailed` if the old folder has any file that the new one lacks, as when a subfolder has fewer shards after a resize. Its draft is kept.

**Attacked.** Plain saves and merges of a tree went on through a resize from three workers to two. So did `save_state` with a hook that writes two levels down, through two resumes.
A merge by `save_state` was refused once the script had exported into the hook's subfolder, at a depth that was checked before too. A replica's shards were not tried.
