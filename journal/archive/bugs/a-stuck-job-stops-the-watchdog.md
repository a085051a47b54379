# A worker with a stuck thread could freeze, and never exit

**Fixed.**

**How it showed.** In the simulator. A job on a chunk never ended, and then the attempt began again in the same ring, as
after an interrupt or a skip, or the script loaded a checkpoint.

**Cause.** Both wait for the backend, which the job holds, and they wait with the worker locked. So the watchdog never ran
again. The others would evict the silent worker, but no supervisor would restart it.

**Fix.** Neither begins while a job is out.

**Test.** The script `a_stuck_job_holds_up_no_second_attempt`. It was not shown with real processes.

**Cost.** A load that meets a job may return up to 0.1 s later.

**Attack.** By reading, the driver completes every job that it takes. `hung_disk_hangs_the_job` and `fault_in_flush_never_recovers` still say OK.
