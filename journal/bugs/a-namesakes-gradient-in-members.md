# A step listed a worker for the gradient of a living namesake

**Fixed.**

**How it showed.** In about one simulated schedule in 500. A worker was cut off and replaced on another machine, and the
old process was admitted again first. The new one replayed steps that listed its name, as if its own gradient had counted,
until it found that its name was taken. The sums were right.

**Cause.** A copy had to be from after an earlier life that had ended. One that went on was not covered.

**Fix.** A worker that can be given a model replays no step that lists its name, unless its own gradient may be in it. It
asks for a later copy.

**Test.** The simulator checks every step that a caller sees. Seed 107 fails without the fix.

**Cost.** Such a worker may fetch another copy before it learns that its name is taken. A job that shares no model is as before.
