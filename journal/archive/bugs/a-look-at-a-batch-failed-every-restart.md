# Under Accelerate, a look at a batch spoils a resume from an epoch's last step

**Now.** Ended by [the rule for a framework's resume](../../the-frameworks-resume-is-its-own.md): an epoch's first pass is the one that trains.

**Partly fixed.** A tester's sweep of Accelerate scripts found it.

**How it showed.** `next(iter(loader))` at the top of each of `loader.epochs(n)` raised `StopIteration` in every restart. After a look by `for` and `break`, the resume trained that epoch again: 60 steps in place of 40.

**Cause.** Until a model steps, each pass goes on from the checkpoint's place. After an epoch's last step nothing is left there, and the first empty pass was taken for the training.

**Fix.** A look and the training pass make the same calls, so the checkpoint records the function and text of each line that read the loader in that epoch before the one that trained. If such a line's resumed pass is empty, it gets a whole one. A look under `torch.no_grad()` needs no such record. Counting the looks would fail for a script that looks only in its first launch.

**Cost.** One line of source is read for each pass.

**Left.** A look still gets the empty pass if its line has been edited, has the training line's text in the same function, or reads through the training's wrapper, such as `tqdm`.

**The fix caused a bug, which is open.** An independent attack showed that a resume repeats the epoch if it trains on a line that had only looked. One script that does so has a dry run and a progress bar in its first launch alone. The fix was undone for that, and then restored, since the scripts that it mends are commoner.

Either repeat is warned of. The one after an unrecorded look is silent if the script counts its epochs by `loader.epoch`.

**Tests.** The cases of `test_a_script_ends_alike_from_each_of_its_checkpoints` that begin with `accelerate_with_a_look`. Expected to fail: its case `accelerate_with_one_wrapper_for_a_look_and_the_training`, and `test_a_resume_that_trains_on_the_line_of_a_look_repeats_no_epoch`, which also requires the warning.
