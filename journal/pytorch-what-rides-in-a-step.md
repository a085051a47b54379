# What rides in a PyTorch step

DDP uses its process group for more than gradients: a map of used parameters, and rank 0's buffers.
A second collective would need its own commit, its own history and its own round trip. So all of it
is in the step, as small tensors that are summed exactly. They sort first, and so are sent last, all
but the weight: see `averages-before-the-commit.md`.

| metadata tensor | size | why |
|---|---|---|
| weight | 1 | the divisor, whoever the members turn out to be |
| used | 1 a parameter | a parameter that nobody used must keep `.grad` None, or weight decay and momentum move it |
| rows | 1 a row of a sparse table | compression leaks noise into untouched rows, which `SparseAdam` would take for gradients |
| fingerprint | 192 | see `restarts-and-resumes.md` |
| buffers | 1 for 3 bytes | below |

**Buffers.** Averaging running statistics is the better estimate, and needs no first member. We
follow DDP instead, so that the two can be compared exactly. Sent as plain floats, one NaN in a
statistic would refuse every later step, and a count above 2^24 would round. Bytes cost a third more
and have neither fault. DDP sends every buffer. Uncompressed, one table of positions could outweigh
all the gradients, so we send only running statistics, and refuse any other buffer that changes.

**Unequal frames.** Summing the loss and dividing by the total of frames needs no pass over the
gradient. But it changes the user's loss, and is silently wrong for a loop that accumulates without
`no_sync`, where each `.grad` already holds an average. A weighted mean is right in both cases. The
codec applies the weight as it reads, together with the unscaling.

**A gap in conservation.** The ring conserves every value. But where `.grad` has no place for a sum,
we drop it: it holds only fed-back rounding noise, of mean zero. Keeping it would take one more
model-sized buffer that every replica agrees on. We did not measure what dropping it costs.
