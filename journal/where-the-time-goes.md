# Where the time goes

One machine holds at most four workers of full size, and about 256 small ones. That leaves two questions for separate machines:

1. In the reference job at full size, on 256 machines, how far is a step from what the network allows, and which machines end last?
2. What breaks in a `Job` of 1,000 workers, through a real day's preemptions?

`benchmarks.machines.timed` is the job, `bare` times the network, and `table` prints the figures.

## The reference job at full size

It ran once, at ee6adfe1: a `Job` with default settings on **256 machines, with 1.2e9 float32 values each** and 1.5 s of compute.
Each machine had 7 virtual cores of a Zen 4 EPYC and 28 GiB. The store and S3 had a machine each. In all 11 steps the workers had the same model, each step had the batches that it named, and sampled means were as near the exact ones as 16x allows.

These differ from the reference job:

- **The links carried 0.9 Gbit/s, and not 10.** They are tunnels, which use the machines' own cores. Their speed varies between runs.
- The hypervisors were overbooked. They stole 9% of the usual machine's core time, and up to 63%.
- The passes slept, and the update touched a sample, as if a device did both. The state was the weights alone, 4.8 GB, and mostly pages of zeros. AdamW's moments would not have fitted.

| | half | 90% | last | the limit, and how it was counted |
|---|--:|--:|--:|---|
| **A step, from commit to commit** (median of steps 5 to 10) | | | **10.9 s** | **7.8 s, so 1.4 times the limit.** That is the forward pass, and then the last machine's bare TCP |
| bare TCP, a step's 586 MB to 8 peers at once (two rounds) | 5.0 | 6.0, 6.1 | 7.0, 7.6 | 0.47 at 10 Gbit/s |
| bare TCP, the same round a ring | 5.4, 5.8 | 10.8, 11.6 | 22.1, 25.4 | |
| *Seconds after the last commit, until* | | | | |
| the next batch has begun | 0.02 | 0.03 | 0.09 | 0 |
| the gradient is handed in | 1.53 | 1.57 | 2.20 | 1.5, the compute |
| the last chunk is encoded | 9.68 | 10.01 | 10.36 | |
| the result is held | 10.37 | 10.38 | 10.89 | 7.8 |
| the commit is heard | 10.90 | 10.91 | 10.92 | |
| *Seconds after the command, until* | | | | |
| the model is built | 10.6 | 13.6 | 19.0 | the script's own |
| the first batch has begun | 40.3 | 40.7 | 42.3 | 19.0, the last model |
| the first step is applied | 62.6 | 62.9 | 71.6 | 26.8, that and one step |
| *Single requests* | *typical* | *slowest 1%* | *worst* | |
| a step (of six) | 10.9 | | 12.2 | |
| a small write to S3, by all at once | 0.22 | 0.84 | 0.85 | |
| a save of 4.8 GB | | | **not confirmed after 57 s**, when the run ended | about 41, by S3's one link at the usual rate |
| *Share of the machines' time, until 90% held the result* | | | | |
| computing: the passes | 14.7% | | | |
| computing: update, data and bookkeeping | 0.2% | | | |
| sending, with the codec beside it | 44.5% | | | each 40 ms counts as far as its bytes would fill 0.94 Gbit/s, the usual machine's bare rate |
| on disk | 0.0% | | | |
| waiting for others' chunks | 39.2% | | | |
| waiting for later gradients | 1.2% | | | |
| waiting for the commit | 0.2% | | | |
| *Core-seconds in a step, of 76* | | | *most* | |
| the worker's process | 9.0 | 11.1 | 21.0 | `ringsum plan` says 6.2 |
| the whole machine, with its tunnel | 15.7 | 18.7 | 25.6 | bare TCP took 4.7 |
| stolen by the hypervisor | 6.6 | 34.4 | 48.2 | |

**Why the last were last: slower machines, and everybody waited for them.** The work was even: nine in ten sent 586 to 603 MB, and a few also served the evicted.
The window holds all machines to one pace, so every link ran at an even 0.5 Gbit/s, about half of the usual bare rate, and 90% ended within 11 ms of the median. The tail from 90% to the last is 0.5 s, or 5% of a step.
In five of the six steps it was 0.2 to 0.5 s, and the last worker was still receiving. That was a different worker each time, of no special load. In the sixth it was 2.5 s: a machine that lost 43 core-seconds had received everything, and was still decoding.
That the robbed machines also set the even pace is likely, and not shown. Their codec threads were at work for up to 29 s in a step, where the usual machine's were for 6.

**On real 10 Gbit/s the limit is 1.5 s, and the cores decide.** The wire needs 0.47 s, which the backward pass of 1 s hides. In the 243 workers' steps that lost under a core-second to theft, the process took 7.7 core-seconds, of which 4.9 were in the codec. The probe's own work is in that.
Spread perfectly, that is 1.1 s on 7 cores and 0.96 s on 8, so it cannot all hide. The measured 0.02 s between commit and batch comes on top. This is a count, and no run.

What else the run showed:

- **Five workers were evicted as slow links, and three never came back** in the 80 to 110 s that were left. Their probes gave 0.33 to 0.62 Gbit/s, against another member's 1.4 to 3.2. The others' steps then took 10.5 to 12.4 s, for 15.6 before, though the first steps also touch memory for the first time.
- **The start takes 44 s beyond the last model.** The ring formed 12 s after that model was built, the first batch began 9 s later, and the first step took 22 s. These machines get memory only when they first touch it, and a worker touches 17 GB there.
- **No slice of the save had arrived after 57 s.** All 253 writers share the one link of S3 evenly, so all would end together. Whether the server was also slow is not known. Training did not stall: the save's step took 0.02 s longer to begin.
- A ring of bare TCP took three times as long as stars, since three slow pairs of machines hold up one connection each. So it is no floor for a fleet like this.

Two wrong starts, on four machines: the benchmark's gradients were views of a pool, which ringsum must copy. That cost 8 core-seconds a step, and at the first save the kernel killed the workers for memory.
366eaa30 was not run at 256, to save machine time. On four full-size workers it took 3.6 to 3.9 core-seconds a step for 4.5 to 5.1, and sent 392 MB for 432. The steps' times cannot be compared, since theft differed eightfold.
