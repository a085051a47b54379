# A slow link is never found if steps are short

**Open.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** With steps of 40 ms and one link at a tenth, every step took four to six times as long. After 40 s nobody was evicted, and the status named no worker.

**Cause.** A delay counts only if one round's exceeds 200 ms, however steady it is. The status needs 300 ms.

**Fix.** None has been built yet. Delays should be added up across rounds before they are compared with the noise.

**Test.** `a_link_at_a_tenth_is_a_bottleneck_though_steps_are_short` is expected to fail. It shows only the status's part.
