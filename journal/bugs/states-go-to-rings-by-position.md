# States went to rings by their position

**Fixed. A fix caused it, and it was never released.**

**Found by.** A test of the fixes to the frameworks, on real processes.

**How it showed.** A resume that set up other models than the saving run, such as only a second stage's, was refused as another model's.

**Cause.** [Each ring loaded the state with its number](one-more-ring-drops-every-owed-sum.md).

**Fix.** Where the rings differ in number, each takes the state that was saved with its weights. A state that nobody takes is written off, aloud if it held anything.

**Cost.** None.

**Test.** `test_fabrics_second_model_resumes_alone_or_gives_only_its_weights`
