# Rows in a frame

## The problem

Two slow paths had one cause: all that travels had to be a dense tensor of a size fixed at `join`.

- A `sparse=True` embedding was made dense, and sent as float32: 203 MB for 1 MB of rows, at 45 times DDP's CPU.
- A resume passed the checkpoint round in a small exact tensor, three bytes to a float, in some 380 rounds. A larger tensor would have cost every later step its empty chunks, and its residual's memory.

## The design

An exact tensor may be given *rows* in place of values: some numbered rows of a table that is up to 16 times its size. The tensor is only a stand-in, which gives the rows their routes.

- A hash of a row's number picks a place in the stand-in, and so a chunk. Busy rows with low numbers therefore spread over all owners.
- To the codec the tensor is absent. The rows precede its message in the frame's body (`backend/rows.rs`). Each hop merges its children's rows with its own, and adds those with one number, in float32 and in a fixed order.
- The result's frames hold the sum. So the digest, the vote, history, replay and skipping cover rows with no change to the protocol. Rows have no residual.
- A row that only one member gives is copied and never added, so it may hold any bytes. That is how a checkpoint's files travel.

A table's gradient that is dense after all, as when it is tied, travels as all its rows. That path was not timed.

The factor of 16 is that of a flush at 2 bits, for which frames and the history's shards already have room. We first raised the bound on early frames too, and took that out again:
the test that should have needed it could not fill the old bound, since the window keeps a quarter of a step in flight at most.

| other options, none of them built | why not |
|---|---|
| Rows in the members' notes, as DDP gathers them | Nothing is merged on the way, so the bytes grow with the ring, and all go in one chunk. |
| A sparse form of float32 in the codec | The table would keep its 2,048 chunks, its residual and two dense buffers. To read and clear it once takes longer than DDP's whole sum. |
| One round for the rows' numbers, and one for their values | Two rounds to a step, in `Job`'s state machine too. |
| Every member reads the whole checkpoint | 14 TB from the storage, for 1,000 workers. |
| One member reads it, and the rest take a joiner's copy | The read is then serial, and one donor starts all copies. |

## Measured

`python -m benchmarks.paths`: four workers on four cores of a quiet 32-core EPYC, with six such cases at once. Each figure is a run, old and new in turn.

| | 366eaa30 | 67329cb1 | DDP, or `torch.load` | goal |
|---|--:|--:|--:|--:|
| 2,048 rows of a sparse table, CPU ms a step: `DataParallel` | 620, 650, 571 | 24, 33, 23 | 9 to 12 | 2 times DDP |
| ... `Job` | 481, 486, 489 | 22, 19, 23 | | |
| ... memory beyond the script's, MB | 667 to 685 | 50 to 73 | 49 to 54 | |
| a resume of 576 MB, seconds | 8.9, 9.6, 12.1 | 4.7, 3.7, 5.1 | 0.4 to 0.6 | about 1.2 |

Sparse tables are at 2.0 and 2.2 times DDP, from about 50. **The resume misses its goal by about four times**, and no code went: the stage is the same, in 33 rounds. Its checkpoint now also has the owed sum, and so 768 MB.

On a busy machine, one worker's resume took these core-seconds: 2.0 in the rounds, 0.6 to write the tensors, and 0.6 to check, copy and hash the owed sum. The rounds took 3.8 s by the clock.
A round was half a file, so one member sent while the others waited. Now up to 32 members share each round. From the first read to the start of training, three runs in turn on four busy cores took 4.3, 4.5 and 4.3 s, against 4.7, 6.0 and 5.8.

**The goal is still missed.** A worker spends 2.5 core-seconds, of which 1.4 are the kernel's, on fresh pages and loopback. So with one core each, no order of the rounds reaches 1.2 s. Neither keeping `malloc`'s memory nor its huge pages helped.
What is left is to write rows straight from the frames to the tensors.
