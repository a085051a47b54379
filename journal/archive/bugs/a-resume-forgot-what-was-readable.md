# A resume forgot that a source had been readable

**Found by.** A model that tried resumes as an operator would.

**How it showed.** After a restart of all workers, an outage of 6 s cost a mix three shards. An evaluation lost shards too, and its total made a false best.

**Cause.** A restart reads no stream's sample, and its finding replaced the checkpoint's.

**Fix.** A resume keeps the better of the two, unless the data is new.

**Cost.** None.

**Test.** `test_a_resume_that_begins_in_an_outage_of_one_source_costs_none_of_its_shards`, `test_a_resume_outlasts_an_outage_of_an_evaluation_that_it_could_not_sample`.
