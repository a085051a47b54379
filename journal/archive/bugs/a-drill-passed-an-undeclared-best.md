# A drill passed an undeclared best score

**Found by.** A model that tried resumes as an operator would.

**How it showed.** The resume tagged step 60 as the best, and the unbroken run step 30. The drill passed.

**Cause.** It compared no saves.

**Fix.** Under a drill each `job.save` is logged, and so compared.

**Cost.** None.

**Test.** `test_an_undeclared_best_score_that_only_decides_a_save_is_found`.
