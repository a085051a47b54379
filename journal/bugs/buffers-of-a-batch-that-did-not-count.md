# A step's buffers sometimes come from a batch that did not count

## How it showed

In three jobs of the check of the promises, each with a stream or a sampler of its own, and under random faults. All workers had
the same buffers.

## Cause

Not found.

## Fix

**Open.** Not yet tried.

## Test

None: it has not been reproduced at will.

## Cost

None.
