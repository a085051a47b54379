# A restart is not admitted during a cut

**Fixed.**

**Found by.** The check of the promises, with real processes. 366eaa30 has it too.

**How it showed.** Four workers had `min_workers=3`. One was killed, the first member was cut from another, and the dead worker was restarted. The ring formed again with both ends of the cut every 3 s, and made no step for 26 s.

**Cause.** The restart asks the first member for admission, and only that member can admit it. But a member at no end of the cut is first to write a view. It waited for aid only if the view listed an absent worker that could return, and a dead one cannot.

The first guess was that the restart got no copy, since its log says nothing of one. In the simulator it had its copy after a second, and asked for admission in vain.

**Fix.** A writer that would have to keep both ends also waits if another member holds a proposal. That takes 2 s at most, which the bound on recovery already allowed.

| | before | after |
|---|--:|--:|
| seeds of the script that made no step in 8 s, of 1,500 | 537 | 0 |
| the same with nine workers and 6 s, of 100 | 76 | 0 |
| a newcomer in place of the restart, and 6 s, of 200 | 100 | 6, and none of 400 in 8 s |
| real processes | 26 s in 6 of 8 runs | 0.4 to 4.0 s in 24 runs, by a tester who did not write the fix |

**Cost.** A ring that must keep both ends waits up to 2 s before it tries again, also when the proposal is no admission.

**Test.** The script `a_restart_replaces_one_end_of_a_cut_though_it_asks_the_other`, which has a planted bug.
