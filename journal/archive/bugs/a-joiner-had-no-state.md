# A joiner once had no state for 120 s

**Not reproduced**, and taken for gone.

## How it showed

[Once](../../state-transfer.md), with a flush in every step on 50 Mbit/s, and a state of 2 MB.

## Cause

Probably the low priority of donors' sockets, whose band was served only when the others were empty. That was removed at the time.

## Fix

None since. The same job, with five workers in their own namespaces on four busy cores, had a random worker killed and restarted 30 times. Each was a member again within 1.9 to 4.0 s. [66 earlier restarts](../../coming-back.md#a-joiner-that-starved) took at most 5.9 s.

## Test

None, since nothing shows it.

## Cost

None.
