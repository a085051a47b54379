# A launch that overlapped the last one began a new run with that one's set-up

**How it showed.** A tester of the core started a second launch in the first one's last seconds. Its workers were told that they had joined late,
skipped their load and got the first's folder. The first ended, they founded a run, and saved a wrong result over the first's. All exited 0.

**Cause.** The log of the set-up named no run, so `SetUp.attach` took any ring for the one that had answered.

**Fix.** The notes name their run, and `attach` raises `JoinError` on a ring of another. A log from the small ring has no run yet, as when the first launch
is cancelled in its set-up. A worker with such a log waits in `attach` until some member publishes one, which only a worker with a set-up of its own does unasked.

**Test.** `tests/test_overlapping_launches.py`.

**Cost.** The second launch must be started again. If the last first worker dies between `join` and `attach`, restarts that have only its small ring's log raise after up to 60 s.

**Attack.** Another tester killed a worker just before it wrapped its model, under PyTorch and each of the five frameworks. One restart sufficed each time.
With the last first worker killed between `join` and `attach`, the restart raised as above, and the job succeeded after one more. That error blames an earlier launch, though there was none.
