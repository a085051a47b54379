# A broken Gloo connection in an update ended the job

**Found by.** A reading of 0.2.0's documents and journal.

**How it showed.** The replica exited with 70, which forbids a restart. A sharded resume of an Adafactor also failed in `update`, with PyTorch's words.

**Cause.** Gloo raises a plain `RuntimeError`, which was blamed on the script. Adafactor's factors have no parameter's shape.

**Fix.** An error from Gloo's transport is the machine's. A sharded Adafactor, which could not make a first step either, is refused by name at the launch.

**Cost.** It relies on the text of Gloo's error.

**Test.** `test_a_connection_that_breaks_in_an_update_is_not_the_scripts_fault`, `test_a_sharded_resume_of_a_whole_jobs_adafactor_is_refused_by_name`.
