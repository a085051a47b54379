# `trial#1` and `trial#2` were one S3 folder

**Found by.** A review of the storage code, with a script on real jobs.

**How it showed.** The second job returned the first one's model, and later deleted it.

**Cause.** The name was parsed as a URL, which drops all after `#` or `?` and decodes `%`.

**Fix.** The name is quoted first. A job that 0.2.0 began under such a name would now start from nothing, so a launch is refused if its folder is empty and 0.2.0 has left a job under the old reading.

**Cost.** That job must be given the name where it really lies.

**Test.** `test_names_that_differ_in_any_way_are_different_folders_in_s3` and `test_a_name_that_an_earlier_release_cut_short_does_not_start_its_job_again`.
