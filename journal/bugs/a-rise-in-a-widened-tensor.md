# Under `join`, a middling rise in a widened tensor spoils a later step

**Open.** A fix caused it.

**Found by.** An independent attempt to break the codec's fixes.

**How it showed.** Steps alternated 5-fold, and three were 50 times larger. In one phase the worst error was 40 to 48 times a step's energy, where 0.2.0 had 0.4 to 2.5. In the other it was 28 to 33, for 390 to 450.

**Cause.** Probably the higher limit at which a widened tensor is flushed.

**Fix.** None has been tried. The fix that caused it stays, since the bug that it mends was worse.

**Test.** None yet.
