# A replica's next model took the closed one's GradScaler

## How it showed

The replicas' parity test failed now and then with `Diverged`, always in the case after the one with a scaler.

## Cause

The fix that lets a replica ask its first process who leads gave the watching threads a reference to the model's state. They end a
moment after `close()`, and until then the search for a scaler found the old one, on some processes.

## Fix

The reference is weak.

## Test

`tests/pytorch/test_a_closed_replica_is_freed.py`.

## Cost

None.

## Attack

No wrong answer found. In two replicas of two processes, with no fault, the second process asked who leads 3 s after the first had dropped its
model and collected its garbage, or had come to its script's end, or had called `close()`. Each time the first answered, and only w0 led.
A worker with a rank is held by `ending` until it has finished, so the reference lives as long as it is needed.

By reading only: a first process with no rank is not held. If it drops its model unclosed, the others' `leads` goes by their last common
call, as after `close()`. Their `is_leader` is always false. An eviction during the exit was not tried.

`test_replica_parity.py` and `test_replica_habits.py` passed one run each, without a GPU. That cannot show that a rare failure is gone.
