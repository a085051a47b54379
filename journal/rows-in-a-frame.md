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
