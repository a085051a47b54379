# A script that retried only the pass that failed lost later batches of a short step

**Fixed.** The attack on [an earlier fix](an-interrupted-short-step-counts-its-repeats.md) found it by reading, and it came with that fix.

**How it showed.** A last step had one repeat and three batches. The script's second pass raised, and it cleared `.grad` and made that pass again. The batch never counted, though
under DDP it would have been the step's first.

**Cause.** A script that clears `.grad` was taken to begin the step again, so its next passes were taken back as repeats.

**Fix.** Their gradient is set aside. If the step's last pass comes too early for the script to have begun again, it is put back.

**Test.** `test_a_script_that_retries_only_the_pass_that_failed_loses_no_later_batch`, of which 8 cases failed without the fix.

**Cost.** One more copy of the gradient, only in a short step whose `.grad` the script has cleared. As under DDP, the batches whose gradients it cleared are its own loss.
By reading, one that takes its batches ahead and fails half way through a repeat's backward pass may keep that repeat.

**Checked** by another, who read the last fix and ran its test on a busy machine, but tried no new script. That found nothing.
