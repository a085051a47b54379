# Bursts of a few large steps

Under `join`, recurring bursts of a few large steps give later steps a large error. An attempt to break a fix found it. 47f06614 caused it, and was undone. It has no test.

**To see it.** Make 4 of every 17 steps 1,000 times larger. On synthetic gradients, 12 of 400 steps were bad, and the worst error had 445 times its step's energy, against 0.52 in 0.2.0. Of 196 such patterns, 150 fail in 0.2.0 and 29 with that commit.

**Cause.** By reading, `Recent::follow` keeps its peak through the 12 float32 steps after a rise. A burst at their end is thus no outlier, and is quantized.
