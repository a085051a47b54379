# An export dropped what is no tensor

**Found by.** A review of the storage code, with a script on real jobs.

**How it showed.** A normalizer's `count` and a model's `_extra_state` were missing, in silence. A part that is one tensor was refused.

**Cause.** The export ignored the checkpoint's header.

**Fix.** A `.pt` has the part's own structure. A `.safetensors` has the other values in its metadata, and the command names them.

**Cost.** A nested part's `.pt` is nested, where it had keys such as `state/0/exp_avg`.

**Test.** `tests/job/test_job_exports.py`.
