# A stray S3 key blocked every resume

**Found by.** A review of the storage code, with a script on real jobs.

**How it showed.** With a key `exp//config.yaml`, the resume and the export failed.

**Cause.** obstore fails a whole listing for one such key.

**Fix.** No load or removal needs a listing any more, so that failure is passed over.

**Cost.** Beside such a key, unknown saves are not named, and a rollback reaches only kept checkpoints.

**Test.** `test_a_key_with_two_slashes_stops_no_resume_or_rollback`.
