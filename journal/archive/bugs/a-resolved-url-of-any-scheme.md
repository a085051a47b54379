# A resolved URL became a local folder

**Found by.** An earlier round's list of known bugs, shown again by a script.

**How it showed.** `Path("lakefs://bucket/exp").resolve()` got checkpoints in `./lakefs:/bucket/exp`. `exp::v1` was refused.

**Cause.** Schemes were known from a list.

**Fix.** Any folder on the way whose name is a word and a colon is refused, and two colons alone are not.

**Cost.** A real folder with such a name must be renamed.

**Test.** `test_a_url_is_refused_and_the_job_goes_on` and `test_a_name_with_two_colons_is_no_url`.
