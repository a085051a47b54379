# One restart in a resumed Lightning job ended it

**How it showed.** The restarted worker alone tried to delete the file that the job had resumed from, and the healthy workers
raised on its call. After a resume on another number of workers it also validated at other steps than they
did.

**Cause.** It lacked two things that the resume had restored: `trainer.ckpt_path`, and the count of batches in epochs of
another length. And all gathers of objects were of one kind.

**Fix.** The path is an answer of the set-up, the count comes with the copy, and each gather has a name.

**Test.** `tests/pytorch/test_lightning_faults.py`, case `restart_after_a_resize`.

**Cost.** One more collective in the set-up.

**Attack.** Only read. Nothing was found.
