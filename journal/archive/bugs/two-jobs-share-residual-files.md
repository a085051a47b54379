# A second job of the same name removed a running job's residual

**Fixed.**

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

A second job that started just while the first one's worker was dead still took the files. They now hold
the coordinator's whole URL, and are left alone while something takes connections there, unless that is
the newcomer's own store under another name. If the first job's coordinator is down too, nothing tells it from a
job that has ended: the files are taken, and both jobs write the residual off aloud.

## Test

Both cases of `test_another_job_of_the_same_name_leaves_a_residual_alone` in `tests/test_residual_files.py`.

## Cost

The seal's page holds the URL. A worker that finds another coordinator's files dials that, for up to 4 s for
each address and file. A job that moves from one live store to another leaves its old files, with no write-off;
`ringsum doctor` names them.

## Attack

The change was read, and no flaw was seen. No variant was run.

The later change was read too, and the reproducer rerun. Any listener at the old coordinator's address passes for it, and a new run then leaves the old
files with only `ringsum doctor` to name them.
