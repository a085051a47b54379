# What a round of `Job` costs

The prototype sent each worker's batches in its note, as JSON. That took 30 ms a round at 256 workers, and over a second at 4,096. The aim was 32 bytes, and 5 ms at 1,000.
All figures here are from four cores of a machine whose load was between 25 and 500, so only the large differences mean anything.

## The ledger

Who holds which batch is derived from the committed rounds. All hands are one NumPy array, and a note says only whether its worker played, and which draws ended a shard.

| data | note | applying 1,000 notes, in CPU time: median, worst |
|---|--:|--:|
| `Batches` of 30e6 items | 13 bytes | 2.2 ms, 2.7 ms |
| `Stream` of 30,000 shards | 14 | 2.0, 2.3 |
| a mix of two streams | 14 | 2.0, 2.4 |

An earlier run, with buffers handled one by one and more tests on the same cores, gave about 4.5 to 5.6 ms, and one round of 14 ms. The notes are copies of one real worker's,
so the ring's cost of carrying them is not in these figures. A round that loses workers takes about 0.4 ms more for each, under the profiler.
A stream's note grows by a byte for every eight micro-batches, so with more than eight it passes 32 bytes during a save.

Deriving has one trap, which a random test of the ledger found. A mix picks each draw's source from the seat and the number of seats. The first version reseated the workers and
then counted the round, so after a death it counted other batches than those that had been computed. A round is now counted with the seats that its workers saw.

A shuffle of more than 65,536 items is a Feistel network, and is never listed. Duration buckets are sorted once, in 1.45 s for 30e6, and an epoch then starts in 6 ms.

## Against `DataParallel`

`make bench-job`, in ms a step, as the median and the range of three runs:

| model | `DataParallel` | `Job` |
|---|--:|--:|
| small, first run | 3.9 (3.5 to 6.0) | 9.4 (7.8 to 13.8) |
| small, once absent tensors' zeros were no longer cleared | 2.6 (2.5 to 2.8) | 6.1 (5.9 to 6.3) |
| deep | 132 (86 to 132) | 128 (89 to 169) |
| large | 264 (253 to 299) | 292 (255 to 319) |

In CPU time the large model takes 374 and 381 ms.

- Buffers were the worst gap. With 600 of them handled one by one, they took 133 ms of a profiled step of 346 ms, and on a GPU each would have been a wait for the device.
  Small ones are now joined by type, and only large ones travel alone.
- The unused room for `job.add` cost 0.8 ms a round under the profiler, because `np.zeros` cleared 4 MB of used memory.
- About 3.5 ms a step remain. The largest part is the two checks, which hash a window of each object before and after the work. That is 0.2% of the reference job's step, so it stays.

## A second look

`time_steps` of `benchmarks/job.py`, three runs in turn on an idle 32-core EPYC, in ms a step. The aim of matching `DataParallel` on the small model was missed.

| model | `DataParallel`, all six runs | `Job` at 0958bccf | `Job` at 57076d2f |
|---|--:|--:|--:|
| small | 3.3 (3.1 to 4.1) | 9.2 (8.8 to 9.8) | 8.7 (8.5 to 8.7) |
| large | 244 (215 to 280) | 252 (224 to 298) | 215 (215 to 223) |

The large model's earlier gap is within this noise. Each change by itself, as the calling thread's CPU time in one run on a busy machine, in ms:

| | small | deep |
|---|--:|--:|
| `DataParallel` | 4.0 | 82 |
| before | 7.4 | 95 |
| the checks copy their window, and make no view of each tensor | 7.1 | 83 |
| buffers are joined and written natively | 6.7 | 83 |
| a shuffle is computed 1,024 places ahead, and a read seeds once | 6.8 | 88 |

The last gained nothing that one run can show. No large part is left. Under the profiler, reading a batch, the two checks, the buffers and the ledger each take 0.7 to 1.5 ms of a step's 10,
and `DataParallel`'s loop has no data at all. The empty chunks of `job.add`'s room cost the ring's threads up to 0.7 ms.

## A thousand notes on a slow machine

On a Xeon whose load was 250 to 500, the round of `tests/job/test_job_scale.py` took 7 to 8 ms, against its 5. A timer on each line put half of that in the ledger, a seventh in the notes, and an eighth in the buffers.
No line took over 0.4 ms. A round begins with cold caches, so even a NumPy call on an empty array took 20 to 100 microseconds.

| option | outcome |
|---|---|
| A short cut for rounds in which all notes are alike | Not built. Only the test has such rounds. |
| Fewer and larger NumPy calls | Not built. A stream's draws depend on one another, so the loop over them would stay. |
| **The loops over seats and notes in Rust** | Chosen. A plain loop is also easier to read than the masks were, and one worker's `draw` is the same code. |

The thread's CPU time for one round, in ms, as the median of 57 rounds. The ranges are over the three kinds of data, and for the last two rows over three runs in turn.

| | before | after |
|---|--:|--:|
| the test: 1,000 like notes, BatchNorm, a progress bar | 7.2 to 7.9 | 3.3 to 3.8 |
| `python -m benchmarks.bookkeeping`: 1,000 notes that all differ, of which 1% are late and 1% draw less; no buffers | 5.8 to 8.2 | 2.8 to 3.7 |
| the same with one worker | 1.6 to 2.7 | 1.0 to 1.4 |

Each part by itself, under the line timer, which adds about a third: the ledger went from 5.5 ms to 1.7, the notes from 1.5 to 0.5, and the checkpoints' share from 0.46 to 0.18, since they no longer get empty notes.
Fewer tensor calls took the buffers from 1.1 ms to about 0.8, without that timer.

**The aim of 1.5 ms was missed.** On that machine about 2 ms of the test's round do not depend on the number of workers: the buffers, 0.3 ms to seed the generators, and some 380 lines of cold Python.
Averaging the buffers natively might save 0.7 ms, but would need raw addresses, and a second version for a GPU.

The old and new ledgers were given the same 360 random histories, of 53,000 rounds and 2.8 million batches: 1 to 1,000 workers, all kinds of data, turns, replicas, late and slow workers, skips, and resumes from each other's state.
Every answer, and the stored state after every call, had the same bytes. So had the tensors of a whole job's checkpoints.

## The part that does not depend on the workers

That machine's speed swings by 1.6 times, so the next aim was 2.5 ms for the test's round. To see small gains through the swings, one job drew the old or the new code at random for each round.
Each figure is a difference between medians, of 100 to 330 rounds each, in a job whose old rounds took 2.8 to 3.6 ms.

| option | ms gained by itself | outcome |
|---|--:|---|
| Keep the last round's set of names while the members stay | -0.09, 0.04 | No gain. |
| The buffers' arithmetic in NumPy, while PyTorch gathers and scatters them | 0.27, 0.21, 0.04, -0.04, 0.21 | Unsteady. Both are in `job-bookkeeping-small-cuts.patch`. |
| The same, but the buffers' bytes are read and written by address | 0.27, 0.21, 0.20, 0.17, 0.30 | Left out: 7% of a round does not pay for a second copy of the logic that writes to raw addresses. It is `buffers-by-address.patch`. |
| Cheaper seeding | | Not built. Over half is inside `np.random.seed`, and setting its state instead would assume the script's kind of generator. |

With warm caches, averaging 200 BatchNorm layers of 64 channels went from 8.1 ms to 4.7. The guess that NumPy's calls are several times cheaper was wrong for cold ones.

**The aim was missed:** even with that patch the test took 2.6 to 3.4 ms under load. Under the line timer the largest single line outside the buffers is the native `play_hands`, at 0.5 ms, and no other passes 0.3 ms.

Old and new gave the same bytes, before and after `restore`, on 10,700 random models of 43 million values: nine dtypes, random bit patterns, extremes, views, lazy clones and flushed denormals.
So did the model of a job of 72 steps. No GPU was used; its calls are the same as before.
