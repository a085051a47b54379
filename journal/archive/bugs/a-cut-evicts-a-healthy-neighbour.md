# A cut can evict a healthy neighbour

**Fixed**, for two causes, and later for a rare third, under Attack. Each costs the neighbour a step or a few, and nothing is lost.

## How it showed

In the simulator, one worker of five or seven was cut off for about `heartbeat_timeout`, which is 0.5 s there. With cuts of 520 ms, a healthy member was evicted as silent in 9 of 3,000 schedules. With the root cut off for 600 ms, it was 20 of 1,000. Neither has been run with real processes.

## Cause

1. The worker that was cut off suspects all that it lost. Once it was heard again, its word counted, and a writer did not wait for a suspect that had yet to report.
2. A member whose only neighbour is cut off notices that up to a fifth of `heartbeat_timeout` after the others, and they wait only a quarter for it. A probe must find it in between. There is one every 0.1 s, so this is likeliest with a short timeout.

## Fix

1. Once a member that knows that it was out of touch is back, the writer waits for those that are unheard, until `heartbeat_timeout` after the ring stopped. That left 1 of the 9.
2. Once anyone is suspected, each stopped member calls the two nearest on either side, in rank, that are neither heard of nor suspected. And no view is written while reports still come in. With the root of five cut off for 850 ms, 29 of 1,000 schedules evicted a healthy member, and none does now. With seven members it was 89 of 1,000, and with two of 17 cut off 39 of 200: none does now.

## Test

`a_member_that_is_back_from_a_cut_does_not_have_one_written_out_on_its_word_alone`. For the second cause, `a_member_whose_only_neighbour_is_cut_off_is_found_in_time`, the script `members_whose_only_neighbours_are_cut_off_keep_their_places`, and
`no_view_is_written_while_reports_still_come_in_and_one_is_as_soon_as_all_have`.

## Cost

If one member wakes while another stays silent, the view change may take up to `heartbeat_timeout` longer. After silence, a member may open a few more connections.

## Attack

The first fix was only read. The added wait is bounded by `heartbeat_timeout`.

The second met 66 drawn scripts of cuts, one-way cuts and staggered heals in rings of 5 to 24, with 30 seeds each. A healthy member was evicted
in 118 schedules before it and in 88 after, 76 of those in staggered heals. No other promise was broken.

**The third cause.** A root that hears but is not heard is the first writer. It may write out a member whose report is a millisecond late, or the few whose links to it broke first.
With nine members that was 160 of 1,000 schedules, and then 3. We tried having a suspect wait for reports that still come in, which left 5 of 3,000.
Now a suspect lets any member that nobody suspects write first, for half a second. `a_member_that_nobody_hears_does_not_write_out_a_healthy_one` passes its 10,000 schedules.
