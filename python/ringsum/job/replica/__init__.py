"""`Job(replica=)`: the processes of one server, as one worker. See docs/replicas.md.

Every process runs the whole state machine, on the same committed rounds, and each that has batches
of its own has a seat in the ledger. Only the first has a ring. It sends one note and one gradient
for them all.
"""
