# A restart on fewer hosts drops a raised limit

**Open.** The launch succeeds, in silence, without the steps that it was asked for.

**Found by.** A black-box check at 02a09384.

**How it showed.** A `Job` had finished at step 20 on two hosts, and was launched on the same two with `steps=300`. One host was lost at step 100, before any save. The agents restarted on the other. It said that the job had ended already, `job.run` returned at step 20, and the launch exited 0.

**Cause.** `Watchdog._judge_another_size` takes any restart on another number of workers for the rerun of a finished script, if the newest checkpoint has the tag `final`. That checkpoint stays the newest until the longer run's first save. The claim that follows it in the log is not looked at, nor is a survivors' save.

**Test.** `test_a_restart_on_fewer_workers_keeps_a_raised_limit` is expected to fail.
