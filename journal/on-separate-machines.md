# On separate machines

One machine holds at most four workers of 1.2e9 values, shares one kernel and one clock among them, and cannot lose a part of its power. That left three questions:

1. Does a full-size `Job` start from one command, save, lose a machine's power, take a spare, and resume after all lose power?
2. An earlier run of 34 full-size workers moved 0.7 Gbit/s each in a step, while a joiner fetched at 2.9. Was that the network, or ringsum?
3. At 256 and 1,000 machines, with the scaled job, what are the slowest 1% of steps, and the goodput through sick machines?
