# A death skewed the statistics by which SpeechBrain normalizes features

**Fixed.**

**How it showed.** A tester suspected it from reading. All features had a mean of -1000 and a deviation of 2. One worker of three died just after the first sum of a batch, and
`InputNormalization` ended the epoch with -929 and 186. The job went on.

**Cause.** SpeechBrain sums the count, then the mean, then the variance, and weighs the last two by the first. They were over other workers.

**Fix.** A `Brain` replaces `combine_gaussian_statistics_distributed` with one sum of the count and two moments, in float64.

**Test.** `test_a_death_does_not_skew_speechbrains_statistics_of_features`, in `tests/pytorch/test_framework_state.py`.

**Cost.** The statistics differ from DDP's in their last bits. A batch makes one collective in place of three. A release that lacks that function keeps its own sums.

**Attacked.** With no fault, three workers had the data's mean and deviation to six digits. After a pause they agreed, had counted 3,020 frames for 3,000, and were within 0.1%.
