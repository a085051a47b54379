# A new run did not announce a residual whose worker had missed the last commit

**Fixed.** `make faults` found it at 7244c36, in the labs of seeds 18 and 4.

**How it showed.** All the workers were killed just as the step after a flush committed. The next run wrote off the residuals of those that had heard of the commit, and not of the others, so that step's books did not balance.
No weight was wrong: a new run takes no residual over, and a checkpoint of that step is not exact.

**Cause.** A founder announced the last residual that it knew to have counted, which was the flush's zero. The next was sealed beside it, with no mark of its commit.

**Fix.** If the last known residual is zero, the one that was sealed after it is announced.

**Test.** `test_the_next_run_announces_a_residual_whose_worker_never_heard_of_its_commit`.

**Cost.** Nobody is left to say whether that step committed. So a run that is killed in the step after a flush, or in its first, may be followed by a write-off of a residual that never counted.

**Attacked**, by a tester of the fix, with three processes, once each. After an exact checkpoint, a close, an exit with 0 or 3, a refused step and a leave by one or all were followed by no write-off. The next run's sums were as before the fix, in the five cases that were compared.
The cost is wider than said: if one worker dies in the step after a flush and stays away, and the rest finish with an exact checkpoint, the next run writes off its residual, which never counted. Before the fix it did not.
If the next run is itself killed before its first step, the one after it does not repeat this write-off, as it does the others'.
