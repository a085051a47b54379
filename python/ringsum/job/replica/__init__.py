"""`Job(replica=)`: the processes of one server, as one worker. See docs/replicas.md.

Every process runs the whole state machine, on the same committed rounds, and each that has batches
of its own has a seat in the ledger. Only the first has a ring. It sends one note and one gradient
for them all.

    replica   which processes they are, what is refused, and their common end
    teams     which of them work on the same batches, under tensor parallelism
    exchange  a round, as they take it together
    ring      what each sees of the first one's ring
    state     a state with shards, which is saved as a whole one
    passes    work on a sharded model, where all must make the same collective calls
"""
