# Heartbeats fill the line, and a return stops the ring

**Open.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** 48 workers stood in two halls, with a narrow line between them. When a third returned, no step came for 30 s, and up to seven healthy members were evicted. Heartbeats were over 85% of the line's bytes.

**Cause.** Watch groups span halls, are drawn anew in each view, and beat at 20 Hz whatever the queue. It is not known whether this is also what [stops 1,008 workers](../a-return-over-a-full-line.md).

**Fix.** None has been built yet. Groups should form inside each hall that is large enough. `straggler_wait=inf` avoids it.

**Test.** `no_heartbeat_crosses_between_two_large_halls` is expected to fail. It shows the cause, and not the stall.
