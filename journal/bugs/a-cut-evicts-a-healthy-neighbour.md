# A cut can evict a healthy neighbour

**Fixed** for one cause, and **open** for another. Either costs the neighbour a step or a few, and nothing is lost.

## How it showed

In the simulator, one worker of five or seven was cut off for about `heartbeat_timeout`, which is 0.5 s there. With cuts of 520 ms, a healthy member was evicted as silent in 9 of 3,000 schedules. With the root cut off for 600 ms, it was 20 of 1,000. Neither has been run with real processes.

## Cause

1. The worker that was cut off suspects all that it lost. Once it was heard again, its word counted, and a writer did not wait for a suspect that had yet to report.
2. A member whose only neighbour is cut off notices that up to a fifth of `heartbeat_timeout` after the others, and they wait only a quarter for it. A probe must find it in between. There is one every 0.1 s, so this is likeliest with a short timeout.

## Fix

1. Once a member that knows that it was out of touch is back, the writer waits for those that are unheard, until `heartbeat_timeout` after the ring stopped. That left 1 of the 9.
2. Having the stranded member probe four times as fast changed nothing, and was taken out. Left to try: wait the whole timeout for a member that nobody suspects, which lengthens [the bound on recovery](../../docs/guarantees.md#the-bound-on-recovery).

## Test

`a_member_that_is_back_from_a_cut_does_not_have_one_written_out_on_its_word_alone`. Expected to fail: `a_member_whose_only_neighbour_is_cut_off_is_found_in_time`.

## Cost

If one member wakes while another stays silent, the view change may take up to `heartbeat_timeout` longer.

## Attack

Only read. The added wait is bounded by `heartbeat_timeout`.
