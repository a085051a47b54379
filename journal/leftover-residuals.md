# Leftover residuals

**The problem.** Under Slurm a job's name is its id. Each cancelled job left two gradients in shared memory on every node, which is 9.6 GB for the reference job.

**Options.**

| remove the files | why not |
|---|---|
| on SIGTERM | A restart after SIGTERM needs them, and SIGKILL would still leak. |
| whenever no process holds them | Another job's start would cost a live job the residual of a worker that is restarting. |
| by age | Jobs cancelled in a row would still fill the memory, and a blocked ring may wait for hours. |
| if the store has no such job | A job's own coordinator dies with it, and one that restarts looks the same. |
| if all the run's workers are gone | Chosen. |

Each file lists up to 100 workers of its run, with the time of its last step. A starting worker dials them, and checks the incarnation, since a later job may use the same port.
With three jobs cancelled in a row, a node now holds two gradients after each, where each used to add two.

The answer can be wrong if a firewall refuses for every listed worker, or if all of them have been replaced. The run then writes that residual off aloud, as for a lost machine.
The last job's files stay until another starts.

**Data loaders.** A residual that just fitted left a `DataLoader` no shared memory. We cannot know how much that needs, so half is left, or 4 GiB. A 64 MB container
thus keeps a residual of up to 4e6 values, and the reference job needs 14 GB.

**Tests.** `tests/core/test_leftover_residuals.py`.

## The rules in 0.3.0

A cancelled job leaves its files. The next worker on that machine removes them once that job's workers are all gone, or after a day if they do not answer. A job's own files stay for at least `write_off_after`.
Those of 0.1.0 stay until you remove them.

A worker refuses to start if a link, or another user's file, has the name of its own in `state_dir`. Jobs that share a
`state_dir` should have different names. If two of one name run at once, on different coordinators, the second
takes other files. It does so too if the other's worker is down, as long as that one's coordinator takes connections.
