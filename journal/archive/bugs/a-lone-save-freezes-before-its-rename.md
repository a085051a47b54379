# A replaced run's lone save woke, and replaced the next run's model

**Fixed.** Found by a tester of [the fence between runs](a-replaced-run-saves-over-the-next.md).

**How it showed.** `save_model()`, `save_pretrained` or `accelerator.save()` heard from the store that its run was current, and froze. The next run saved a later model. The old one woke, and renamed its own over that.
With no store, `accelerator.save()` also went on while the next run's draft lay beside its own.

**Cause.** These calls took no other run's draft away, as `model.save` does.

**Fix.** A writer lists the other runs' drafts once its own exists, then asks the store, and then takes those away. A run that begins after the answer lists this draft in turn. The writer that has lost its draft raises,
and does not write again at the job's end. A draft of `accelerator.save()` is named by its run, so that none is taken from a thread or a child of the same run.
A forked child, and a Trainer that has not begun to train, take no draft.

**Test.** `test_a_lone_save_that_freezes_before_its_rename_spoils_no_file_of_the_next_run`, and `test_of_two_runs_the_new_ones_lone_save_stays_whichever_freezes`, which has two jobs of real processes and stands in for the old one's store.

**Cost.** One more listing of the folder. If two unrelated jobs save to one path at the same moment, one of them raises, where one used to overwrite the other.

**Attacked.** Only for needless refusals: `save_model()`, `save_pretrained` and `accelerator.save()` all went on in three runs that followed one another in the same folders. No writer was frozen.
