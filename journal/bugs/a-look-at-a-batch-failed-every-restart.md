# Under Accelerate, a look at a batch failed every resume from an epoch's last step

**Partly fixed.** A tester's sweep of Accelerate scripts found it.

**How it showed.** `next(iter(loader))` at the top of each of `loader.epochs(n)` raised `StopIteration` in every restart.

**Cause.** Until a model steps, each pass goes on from the checkpoint's place. After an epoch's last step nothing is left there.

**Fix.** A look and the training pass make the same calls, so the checkpoint records the function and text of each line that read the loader in that epoch before the one that trained. If such a line's resumed pass is empty, it gets a whole one. Any other line gets the empty pass, as before: so does a look whose line has been edited, or that reads through the same wrapper as the training, such as `tqdm`. A look under `torch.no_grad()` needs no such record. Counting the looks would be simpler, but a script that looks only in its first launch would then train that epoch twice.

**Cost.** One line of source is read for each pass.

**Test.** `test_a_script_ends_alike_from_each_of_its_checkpoints`, the cases that begin with `accelerate_with_a_look`.

**Left:** a look through the same wrapper as the training; xfail: case `accelerate_with_one_wrapper_for_a_look_and_the_training`.
