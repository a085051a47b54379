# Power spectra as inputs end a little worse

**Partly fixed.**

**Found by.** The trials of [the correction of Adam's second moment](../the-second-moment.md), at 02a09384.

**How it showed.** A mask that takes noise out of speech, from raw power spectra, ended 3.0% above float32's loss.

**Cause.** The error's energy in the second moment of values that are far below their tile's largest.

**Fix.** The correction, with a higher limit and a lower knee than at first. Five new seeds through `Job` end at +0.64% ± 0.34, against an aim of 0.5%. The exact sums' moment leaves about 0.4%, and wider early steps gained nothing.

**Test.** None is expected to fail, since one seed differs from the next by more than the gap. `make job-accuracy OPTIONS=--plain` measures it.
