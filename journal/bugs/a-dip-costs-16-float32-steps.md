# Under `join`, the return from one tiny step travels as float32 for 16

**Open.** A fix caused it.

**Found by.** An independent attempt to break the codec's fixes.

**How it showed.** With one such step in 50, compression was 2.5x, where 0.2.0 had 5.9x.

**Cause.** By reading, the return to the usual size is taken for a rise.

**Fix.** None has been tried. The fix that caused it stays, since the bug that it mends was worse.

**Test.** None yet.
