# A second job of the same name removed a running job's residual

## How it showed

Two jobs of one name, with a coordinator each, shared a `state_dir`. When the second ended, the
first had no files, and a restart wrote its residual off.

## Cause

The second took the locked files for those of its own paused earlier life, and took their names
over.

## Fix

A file says which coordinator its holder has. If that is another, the newcomer takes names with its
own coordinator's tag, as in shared memory, and a restart looks for those first. Always tagging was
rejected: a job that is requeued with a new coordinator would leave 9.6 GB behind each time, and
announce no loss.

**Open:** a second job that starts just while the first one's worker is dead cannot tell those files
from a finished job's. It takes them, and both jobs write the residual off aloud.

## Test

`test_another_job_of_the_same_name_leaves_a_residual_alone` in `tests/test_residual_files.py`. Its
second case is expected to fail.

## Cost

One more word in the seal's page.

## Attack

The change was read, and no flaw was seen. No variant was run.
