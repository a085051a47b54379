"""`Job(replica=)`: the processes of one server, as one worker. See docs/job.md.

Every process runs the whole state machine, on the same committed rounds, and has a seat of its own
in the ledger. Only the first has a ring. It sends one note and one gradient for them all.

    replica   which processes they are, what is refused, and their common end
    exchange  a round, as they take it together
    ring      what each sees of the first one's ring
    state     a state with shards, which is saved as a whole one
    passes    work under `fully_shard`, where all must make the same collective calls
"""
