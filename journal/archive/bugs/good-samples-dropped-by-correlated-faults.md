# Good samples were dropped for a drain or for one bad machine

**How it showed.** Machines drained in the order of their ranks took a sample with them for good. A machine that died in
each life had a batch let go.

**Cause.** Suspect samples always went to the lowest ranks, and any four deaths counted, those of one worker too.

**Fix.** Suspects go to workers chosen at random. A worker that has finished nothing since it last went is not a try
while there are others. A batch that others can name is traded to another worker at the second death, and a worker
counts once.

**Test.** `test_workers_that_are_drained_in_order_take_no_sample_with_them`,
`test_a_batch_is_let_go_only_if_it_kills_several_workers`, in `tests/pytorch/test_right_data.py`.

**Cost.** A bad batch of the script's own sampler costs one death more, and a trade costs two workers a seek. Four
different workers may still die with one sample by chance; it is then listed in `dropped`. The states have new keys.

**Attack.** 2,500 random epochs with up to two faults dropped no sample. Of 4,000 with a sampler of the script's own and
up to three restarts, none repeated a batch or failed to end. Two let good batches go, and counted them in `lost`. By
reading, one death can be blamed twice: when its worker is missed, and when it announces its restart.
