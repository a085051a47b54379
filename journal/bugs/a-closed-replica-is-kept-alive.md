# A replica's next model took the closed one's GradScaler

## How it showed

The replicas' parity test failed now and then with `Diverged`, always in the case after the one with a scaler.

## Cause

The fix that lets a replica ask its first process who leads gave the watching threads a reference to the model's state. They end a
moment after `close()`, and until then the search for a scaler found the old one, on some processes.

## Fix

The reference is weak. Nobody has attacked this fix.

## Test

`tests/pytorch/test_a_closed_replica_is_freed.py`.

## Cost

None.
