# A collective was given the answer of an earlier one that an exception had ended

**Fixed** where this worker's values differ. **Given up** where they are the same, since no fix is possible.

## How it showed

A worker died while the coordinator was paused, so a sum of losses with `timeout=2` raised `StepAborted`. The script went on to sum its tokens, and got the sum of the losses: 2 in place of 2,000. Once that was refused, the same still happened after `KeyboardInterrupt`.

## Cause

After an exception the next call is the same collective, so that it can be repeated, and the first contribution stands. Nothing checked that the call was a repeat. The first fix checked only after `StepAborted`, and only once it had been caught.

## Fix

Each contribution's digest is noted before it is made. A call of the same kind in that place, with other values, raises `CallMismatch`, whatever ended the first and however late. A call of another kind did already. To skip the first would not do, since a repeat whose values were computed afresh would then shift every later call.

**What cannot be fixed.** These two scripts make the same calls with the same arguments, and need opposite things of the second:

```python
for attempt in range(2):  # must be given the first barrier's answer, which the others have had
    with suppress(KeyboardInterrupt):
        calls.barrier()
        break
```

```python
for phase in range(2):  # must wait in the second barrier
    with suppress(KeyboardInterrupt):
        calls.barrier()
```

The lines that they call from do not tell them apart, and a repeat from a handler comes from other lines anyway. Nor can the other workers, which may be anywhere beyond the first call. To refuse both would refuse what `StepAborted` is for, and what the documents tell a script to do. A receiver of two broadcasts is in the same position, as it has no values.

## Test

`test_a_call_is_not_given_the_answer_of_one_that_was_aborted` and `test_a_call_is_not_given_the_answer_of_one_that_was_interrupted`. Expected to fail: `test_a_call_with_the_same_values_is_not_given_the_answer_of_an_interrupted_one`.

## Cost

A script that repeats a call must give the same values. Each contribution is hashed once.

## Attack

Only read, and its tests repeated under load. No false `CallMismatch` was found. The proof holds: an interrupted call is promised to be repeatable, so the second call cannot be refused.
