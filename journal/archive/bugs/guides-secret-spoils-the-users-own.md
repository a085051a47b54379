# The guides' Slurm script broke every later job that had no secret

**Fixed.**

**How it showed.** After that script had run once, anything without `RINGSUM_SECRET` was refused, the README's examples
and the doctor among them. The error said to remove the file, which held a running fleet's secret.

**Cause.** The script kept its secret in `~/.ringsum-secret`, where ringsum keeps the one that it makes for loopback, and
with a newline that ringsum does not write.

**Fix.** The guides use `~/.fleet-secret`.

**Test.** `test_a_guides_slurm_script_leaves_a_job_without_a_secret_working` in `tests/test_secrets.py`.

**Cost.** None.
