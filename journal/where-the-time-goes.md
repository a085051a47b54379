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

## The same job at the reference's ratio

The tunnels hide what a fast network would show. So 250 machines of two cores also ran a fiftieth of the values, on links capped at a fiftieth of 10 Gbit/s. Each row is the median of ten steps, in one run.
The limit is 1.5 s, since bare TCP needed 0.54 s on half of the machines, and 0.81 to 0.97 on the last, which the backward pass can hide.

| seconds: half, 90%, last | the gradient is handed in | the result is held | a step | core-seconds | of those, the codec | MB sent |
|---|---|---|--:|--:|--:|--:|
| 3eaf17be | 1.53, 1.56, 1.89 | 2.07, 2.10, 2.13 | **2.15** | 0.39 | 0.18 | 12.0 |
| 366eaa30 | 1.53, 1.55, 1.77 | 2.01, 2.03, 2.06 | **2.09** | 0.34 | 0.13 | 11.8 |

Until 90% held the result, 3eaf17be computed for 75% of the time, sent after its passes for 8%, and waited for later gradients for 11%, for chunks for 6% and for the commit for 1%.
So over half of what is exposed is the last gradient's lateness. Its worker differed in each step, and in seven of ten it was among the fifth that lost most to theft.

## A real day of 1,000 workers

It ran once, at 3eaf17be, by `benchmarks.machines.preempt` and `timed --day`. Each of 250 machines had two cores, a link of 200 Mbit/s and four hosts, each with its own agent.
A worker had 6e6 values under a real AdamW, and four batches of speech a step, out of 4e6 utterances. Two halls shared 200 Mbit/s, with a round trip of 10 ms. One etcd and S3 had a machine each, and the job saved every minute.
For 400 s, a host was preempted every 10 s, and seven in ten had 30 s of warning. A third were warned at 120 s, and a third went silent at 260 s. Each came back with an empty disk. At the end all were warned.

**No answer was wrong, nothing hung, and the ring came back to 994 workers. But goodput was 19%, and the machines were starved.** A tunnel took 0.6 of a machine's two cores, and the hypervisor up to 1.3. So read the faults' costs in steps, more than in seconds.

| | half | 90% | last | the limit, and how it was counted |
|---|--:|--:|--:|---|
| **A step before any fault** (median of steps 4 to 8) | | | **4.55 s** | **1.5 s of compute, so 3.0 times the limit.** The link needs 0.15 s for its 3.7 MB, and the line 0.1 |
| *Seconds after the last commit, until* | | | | |
| the next batch has begun | 0.17 | 0.48 | 1.26 | the update, which took 0.1 |
| the gradient is handed in | 1.71 | 2.13 | 3.39 | 1.5 |
| the last chunk is encoded | 3.77 | 3.95 | 4.12 | |
| the result is held | 4.19 | 4.42 | 4.52 | |
| the commit is heard | 4.55 | 4.57 | 4.78 | |
| *Seconds after the command, until* | | | | |
| the model is built | 10.1 | 13.5 | 19.5 | the script's own |
| the first step is applied | 48.0 | 48.3 | 49.9 | 21, the last model and one step |
| *Single requests, in the whole day* | *typical* | *slowest 1%* | *worst* | |
| a step (of 59) | 5.9 | 14.3 | 16.1 | |
| a slice's upload | 0.03 | 0.30 | 1.8 | |
| a save, until it is confirmed (of six) | 35 | | 37 | one step |
| a warned worker's stepping out (of 11 lone ones) | 26 | | 29 | the step under way |
| a join, from its model to its first batch (of 579) | 28 | 73 | 84 | 3 s for the state, or 12 if four share the link, and a step |
| *Share of the machines' time before any fault, until 90% held the result* | | | | |
| computing: the passes | 32.9% | | | |
| computing: update, data and bookkeeping | 5.0% | | | |
| computing: the sum | 5.4% | | | |
| sending, after the passes | 0.9% | | | |
| on disk | 0.0% | | | |
| waiting for later gradients | 38.2% | | | |
| waiting for others' chunks | 14.7% | | | |
| waiting for the commit | 2.8% | | | |

**Why the last were last: slower machines.** In the steps that we looked at, the ten last workers' machines had 1.5 to 1.9 of their two cores busy or stolen, where the usual one had 1.1. They began late, and were slow in their passes.
The ring waits for a worker that is slow but moving. So the last 1% of the gradients held each step for 0.4 to 3.3 s.

The hard cases that it found:

| case | measured |
|---|---|
| **A warning is mostly spent before the hand-over begins.** | From SIGTERM to stepping out took three to five steps. Of over 340 warned workers, one ended its hand-over within its 30 s. The others' residuals were written off, in whole or part, and aloud. |
| **A save needs four to six steps,** though its bytes take 0.03 s. | Each stage waits for a round's notes. When all were warned, the save under way had to end first. The pause's plain save was confirmed after 18 s, and its exact one was not within the 30 s. |
| **Agents leave spares idle.** | With a preemption every 10 s, nearly every roll call waits its whole 30 s for some dead host. The warned third was out of the ring at 142 s and killed at 152 s. Their replacements were up at 167 s, and had seats at 231 s. The agents had not been given `--grace`, so they did not know of the 30 s. [A call now ends sooner](when-a-roll-call-ends.md). |
| **A healthy worker was evicted** when 330 left at once. | That step took 13 s. Its machine received 193 MB in it, three times the usual one and 8 s of its link. Half of its rack had left, and a rack that keeps as many as it loses inherits all from them, besides its share of other racks'. The likely cause is that heartbeats queued behind that. |
| A third goes silent. | One view change removed all 290 after 8 s, and that step took 16 s. 117 of them were blamed on a broken path, and not on silence. 55 joiners lost a part of their copy, and began again. |
| Idle connections are not silent. | Each sends four heartbeats a second. With their acknowledgements, those were about half of one machine's 2,300 packets a second, which is what the tunnels' time went to. |

One start was lost, since a port of the S3 server was taken. The workers failed, and named the cause.

## The day again, with cores to spare

The starved machines left a question: what do the day's faults cost when a step is near its compute? So the same 504 cores were pooled in 63 machines. Each was a rack of 16 workers, 1,008 in all, whose traffic mostly needed no tunnel.
That makes the day easier in one way: a worker's own link is not limited, so sums and copies inside a rack are free. The agents had `--grace 25`. Each column is one run.

| | first: 764edf6e | second: a merge of 5dd4ca10, 08617a52 and 89f12972 | third: the same build |
|---|---|---|---|
| the line between the halls | 200 Mbit/s | not capped | 200 Mbit/s |
| core-seconds stolen from the usual machine in a step | 2.1 | 0.6 | |
| a step before any fault | 2.87 s | 2.02 s | 2.0 to 2.2 s |
| the longest step while the warned third came back | **62 s** | 5.0 s | 6.0 s |
| healthy members evicted then | dozens | none | one |
| goodput | 33% in 310 s | **54%** in 250 s | ended after that return |

No answer was wrong in any. The first ended at its first epoch's end, by a bug of the benchmark's. All 1,008 then resumed from its last checkpoint, and stepped again 54 s after the command.

The second run:

| | half | 90% | last | the limit, and how it was counted |
|---|--:|--:|--:|---|
| **A step before any fault** (median of steps 3 to 20) | | | **2.02 s** | **1.5 s of compute, so 1.34 times the limit** |
| **The whole day: 101 steps** | | | **250 s** | **135 s, so 1.86 times the limit.** That is the batches' cost, shared out among the workers that were up |
| *Seconds after the last commit, before any fault, until* | | | | |
| the next batch has begun | 0.09 | 0.13 | 0.32 | the update, which took 0.06 |
| the gradient is handed in | 1.58 | 1.65 | 1.92 | 1.5 |
| the last chunk is encoded | 1.84 | 1.93 | 1.98 | |
| the result is held | 1.98 | 1.99 | 2.00 | |
| the commit is heard | 2.02 | 2.03 | 2.06 | |
| *Seconds after the command, until* | | | | |
| the model is built | 10.7 | 12.9 | 16.7 | the script's own |
| the first step is applied | 27.0 | 27.5 | 28.2 | 18, the last model and one step |
| *Single requests, in the whole day* | *typical* | *slowest 1%* | *worst* | |
| a step | 2.30 | 4.96 | 8.08 | the worst was the silent third's |
| a slice's upload | 0.43 | 0.76 | 0.80 | |
| a save, until it is confirmed (of four) | 9.6 | | 12.3 | one step |
| a warned worker's stepping out (of 344) | 8.0 | | 11.5 | the step under way |
| its whole hand-over, which all 344 ended | 12.4 | | 15.1 | |
| a join, from its model to its first batch (of 679) | 10.4 | 22.3 | 35.2 | a copy and a step, about 3 |
| the pause of all, until its exact save | | | 23 | |
| *Share of the machines' time until 90% held the result: before any fault, and in the whole day* | | | | |
| computing: the passes | 72.9% | 60.9% | | |
| computing: update, data and bookkeeping | 5.8% | 6.0% | | |
| computing: the sum | 4.1% | 5.6% | | |
| sending, after the passes | 0.1% | 0.5% | | |
| on disk | 0.0% | 0.0% | | |
| waiting for later gradients | 14.9% | 20.5% | | |
| waiting for others' chunks | 1.8% | 6.1% | | |
| waiting for the commit | 0.4% | 0.5% | | |

**Why the last were last: slower machines, and faults.** Dealing by cost had nine in ten done within 0.07 s of the median. The last was 0.27 s later, and after it the sum took only 0.1 s.
The ten last workers' machines mostly lost 1.6 to 4 cores to theft, where the usual one lost 0.2. The longest steps were the silent third's and the two returns'.

Goodput counts a worker from its script's start, and so leaves out one more loss. **The silent third's replacements waited 35 s for their seats**, since the agents' roll call was waiting for the dead. The warned third's waited 5 s.

### A return that stopped the ring for a minute

In the first run, 336 joiners came within ten seconds. The ring then made 22 view changes, and over 80 attempts, with no commit. Most views admitted a few more joiners, and evicted a few healthy members, who came straight back.
It ended only when the next third went silent, so we do not know whether it would have ended by itself.

- Nearly every link that we saw fail crossed the line, and most had one end on the first machine. That machine holds the top two levels of the commit tree, so it passes on the most reports. It sent 706 MB in that step, and the usual one 206.
- A third's return opened 98,000 connections in 25 s in the second run, and 252,000 in the third. In calm times there were 1,200 to 4,300. A joiner asks up to 512 members for their digests, half of them across the line.
- That traffic does not shrink with the model. So on a line at a 200th of its real rate it weighs 200 times too much, and a real 40 Gbit/s would carry it.

The third run shows the same beginning with the cap, and the second shows none without it. Its machines were less robbed than the first's, and its build later, and it recovered after one eviction. So **the likely trigger is of our scaling, but nothing stops the ring from feeding such a storm**: a stopped ring admits whoever has applied.
We later made the stall on one machine, where [holding admissions did not help](a-return-over-a-full-line.md).

Three wrong guesses: that whole views were flooded (members get deltas), that missed rounds had their holders in one rack (they are hashed), and that the first member's role had it evicted in the starved day.

## After the changes to the wire and the view change

The question: what have they gained on separate machines? **These runs show no gain that stands out of the machines' noise.**

At the reference's ratio, on 250 machines, 45b76377 ran in turn with 366eaa30. Each figure is the median of nine steps. Our time limit cut off the third run of the new build.

| in the order run | a step | the longest | the last gradient | from that to the commit | core-seconds | of those, the codec | MB sent |
|---|--:|--:|--:|--:|--:|--:|--:|
| 366eaa30 | 2.33 | 2.72 | 1.82 | 0.51 | 0.33 | 0.12 | 11.8 |
| 45b76377 | 2.34 | 4.04 | 1.90 | 0.44 | 0.39 | 0.17 | 12.0 |
| 366eaa30 | 2.20 | 2.29 | 1.73 | 0.46 | 0.34 | 0.13 | 11.8 |
| 45b76377 | 2.12 | 2.30 | 1.83 | 0.29 | 0.37 | 0.16 | 12.0 |
| 366eaa30 | 2.32 | 3.90 | 1.80 | 0.51 | 0.36 | 0.14 | 11.8 |

So a step is 1.4 to 1.6 times its limit in both. The new build ends sooner after the last gradient, has that gradient later, and still takes a tenth more CPU. In one run of each, the longest step sent its sum twice.

The day of 1,008 ran once more at 0ffd5d40, with the second run's timetable and the line capped. **It was slower: goodput 39.5%, and 3.75 s a step before any fault.** The machines were others, so the two builds cannot be compared by it.

| seconds: half, 90%, last, in steps 3 to 12 | the batch has begun | the gradient is handed in | the result is held | a step | the usual machine's AdamW | its codec |
|---|---|---|---|--:|--:|--:|
| the second run | 0.09, 0.14, 0.34 | 1.58, 1.66, 1.94 | 2.01, 2.02, 2.04 | 2.06 | 0.057 | 0.025 |
| 0ffd5d40 | 0.12, 0.19, 1.11 | 1.62, 1.72, 3.16 | 3.65, 3.68, 3.73 | 3.75 | 0.072 | 0.062 |

- Some or all of these machines lacked AVX-512. One took six times the usual time for PyTorch's own update, and another lost 4.6 cores to theft. Nine in ten workers were only 0.06 s later than before, and the last 1.2 s.
- Over the day, until 90% held the result, machines computed for 61% of the time and sent after their passes for 1%. They waited for later gradients for 27%, for chunks for 10%, and for the commit for 1%.
- No answer was wrong, all 344 hand-overs ended, and the pause had its exact save after 23 s. The silent third's step took 9.2 s.
- The two returns evicted three healthy members over the capped line, and their longest step took 8.7 s. There was no storm.
- The 16 workers of one machine came back twice, and had no batch in the 50 s or more that they lived. [That machine was slow](a-return-over-a-full-line.md#two-other-sightings).

## What stands in the way of twice the limit

| job | times the limit | what stands in the way | the measurement |
|---|--:|---|---|
| full size, on these machines | 1.4 | Already within. The slowest machines set one pace for all. | 39% of the time is waiting for chunks, with every link at half of its bare rate |
| full size, on 10 Gbit/s | not run | The cores, and not the wire | 7.7 core-seconds a step at ee6adfe1, against 1 s of backward pass and 0.47 s of wire |
| the reference's ratio, 250 machines | 1.4 to 1.6 | Already within. The last gradient, and the sum's end. | 0.3 to 0.4 s, and 0.3 to 0.4 s |
| the day of 1,000 | 1.9 on calm machines, and 2.5 to 5.2 on others | **A step waits for its slowest machine, if that is slow but moving.** | Waiting for later gradients is the largest loss in every run, at 20% to 40% of all time. The last gradient came 0.3 to 1.4 s after the 90th percentile. |

That wait is the tail, so the remedy is to move the slow ones' work. `step_seconds` and `batches_per_step` already do so, and were not tried here, since these runs have the defaults. Neither helps where the slow machine also relays others' sums slowly. A member that is slow on the CPU would have to own less of the sum, or be evicted.

Behind that come the agents' roll calls, which left a third's replacements idle for 35 to 64 s, and a full-size start, which takes 44 s.

Not measured: 366eaa30 at full size on 256 machines, a full-size save to its end, and whether the residuals were conserved in these days.
