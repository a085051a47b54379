# On separate machines

One machine holds at most four workers of 1.2e9 values, shares one kernel and one clock among them, and cannot lose a part of its power. That left three questions:

1. Does a full-size `Job` start from one command, save, lose a machine's power, take a spare, and resume after all lose power?
2. An earlier run of 34 full-size workers moved 0.7 Gbit/s each in a step, while a joiner fetched at 2.9. Was that the network, or ringsum?
3. At 256 and 1,000 machines, with the scaled job, what are the slowest 1% of steps, and the goodput through sick machines?

The machines were virtual. Their traffic went through tunnels that use their own cores, and their memory was backed only when it was first touched. So rates are low, and they vary between runs.

## A full-size Job

`benchmarks.machines.full_size` ran at 33371fbe on nine machines of 8 EPYC cores and 32 GiB, as `ringsum run --hosts 8`, with the embedded coordinator on a tenth and SeaweedFS as S3 on another.
The model had 1.2e9 values in bfloat16 under AdamW, so its state was 7.2 GB. In float32 it would not have fitted. A step took 3 to 5 s, and a worker held 21 to 25 GB.
The storage never lost power, and took about 0.1 GB/s.

| event | what followed |
|---|---|
| the command | Step 1 ended 53 s after the last script had built its model. |
| a save | Its step was no slower than others. It was confirmed after 75 s. |
| a writer lost power, silently, inside that save | That step took 8.3 s, and the save was still confirmed. The next save was due before that, and training waited 17 s for it. |
| all workers and the coordinator lost power, and `/dev/shm` was emptied | The same command resumed from step 28, the last confirmed, after 285 s. Passing the state round needs 122 s of that on this network. |
| another worker lost power, silently | That step took 12.7 s. The spare had its place after 12 s, had built its model after 35, and counted after 123. The others lost about 6 s to the copy. |
| the end | All eight finished step 94. |

The check found the same sampled weights on all workers in all 107 steps, and each batch once in each of 7 epochs.

Two things went wrong. In the first launch's closing flush, while a spare was taking its copy, a healthy worker was silent for over 3 s and was evicted. The likely cause is its first touch of the flush's 6 GB, but that
was not shown. And that spare's log gave the eviction the ring's round, 95, where the others gave the model's step, 41. A joiner's log now names no step until it knows the model's.

## The network, not ringsum

`ringsum bench --values 1.2e9 --backend ringsum --backend tcp`, on eight of those machines, five steps each:

| | median s | worst | core-seconds a worker |
|---|--:|--:|--:|
| ringsum | 3.31 | 5.44 | 6.04 |
| bare TCP round a ring, the same bytes | 3.47 | 4.32 | 0.35 |

That is 1.1 Gbit/s for both. A joiner fetches faster since it alone is moving data.

## The scaled job on 256 machines

`benchmarks.machines.scaled` ran at 04ed5a7d on 256 machines of one core, with links capped at 100 Mbit/s, racks of 16, and one etcd. Its machine had four cores and no cap, and also ran a worker.
**1,000 machines could not be had.** Each row is one run. All workers had the same weights after every step, and each step's token was the sum of its members'.

| while | steps | median s | slowest 1% | worst | goodput, against compute alone | against healthy steps |
|---|--:|--:|--:|--:|--:|--:|
| all are well | 158 | 1.72 | 2.71 | 3.39 | 85.3% | |
| five fall ill at once, and a sixth is killed | 76 | 1.84 | 8.11 | 9.64 | 65.8% | 77% |
| the last 30 of those steps | 30 | 1.82 | 2.08 | 2.12 | 82.2% | 96% |

Compute was 1.5 s of sleep. The one core also ran the tunnel, the codec, the update and a hash of all weights, and we did not time those apart. So 0.22 s is an upper bound on what ringsum exposed.

The five had links of 10% and 30%, a loss of a fifth of the packets sent, and compute that was 5 and 1.8 times slower.

- The slow links were evicted in the second and fourth steps. No healthy worker was.
- The lossy link stayed in. Packets there hold up to 60,000 bytes, so it lost few, and once held a step for 5.7 s.
- Five steps waited for the slow trainers, and cost 22 s in all. Each view change had the ring wait for them again: after the kill, steps took 4.5 and 9.7 s. That has since been [fixed](one-rule.md).
- The killed worker lost its residual, took a copy, and counted again in the fifth step.
- A slow worker's log said that another's link carries "over 19.5" Mbit/s, which is true, and far from 100.

In a second job, 26 of 255 workers were cut off at once, silently. That step took 6.0 s, and nobody else was evicted. Their return was not timed: the script then ended at `StepAborted`, and did not call again.

## The same, since links are judged during a round

The rules for [slow trainers](one-rule.md) and [sick links](what-a-fault-costs.md) have changed since, and were tried with at most 48 workers on one kernel. 256 workers overload one machine, and the simulator has no TCP.
So one question is left for separate machines: at 256, do the same five settle sooner, and is still no healthy worker evicted?

It ran once, at 1e68c4bb, with the same set-up. Again 1,000 machines could not be had. All workers had the same weights after every step.

| while | steps | median s | slowest 1% | worst | goodput, against compute alone | against healthy steps |
|---|--:|--:|--:|--:|--:|--:|
| all are well | 141 | 1.69 | 2.30 | 2.62 | 86.7% | |
| five fall ill at once, and a sixth is killed | 76 | 1.81 | 5.74 | 7.52 | 73.2% | 84% |
| the last 30 of those steps | 30 | 1.74 | 3.65 | 4.09 | 80.5% | 93% |

- They settle sooner. Both slow links were evicted in the first step, and both slow trainers were left out from the fourth.
- **Two healthy workers were evicted as slow links**, for four steps each, where the first run had none. Both shared a rack with the slowest link. One had measured its own at 22 Mbit/s, and another's at 46.
  The cause is not known, and this case has no test. One run of each cannot show a regression, but [a narrow uplink](what-a-fault-costs.md) also still evicts healthy workers.
- The lossy link stayed in for 68 steps, and once held a step for 5.2 s.
- Later, 26 workers were cut off at once, silently, for 20 s. That step took 7.7 s, partly in waiting for a slow trainer. All 26 counted again within 16 s of the cut's end.
- The three with sick links were outside the ring when the job ended. They raised an error, and their restarts waited in `join`.
