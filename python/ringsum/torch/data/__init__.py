"""`Loader`, for a script's own loop. docs/data.md is the guide.

loader       what the script calls
dealing      which batches come when, for an indexed dataset
own_batches  the same for any other
partition    how an epoch is cut into steps, and a step into each worker's batches
prefetch     loads them
tally        matches them with the script's steps
samplers     what is asked of the script's sampler
same_data    checks that every worker has the whole dataset
old_states   reads a state from before lockstep
evaluation   `EvalLoader`
"""
