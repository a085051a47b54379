# Accelerate skips a last stage that is lengthened to the first one's epochs

**Now.** Ended by [the rule for a framework's resume](../../the-frameworks-resume-is-its-own.md): stages have names.

**Open.** An attempt to break the frameworks' fixes found it.

**How it showed.** A script leaves out its finished stage of 3 epochs by itself, and its second is raised from 2 to 3. Nothing is trained.

**Cause.** That call of `epochs(3)` is the same as [the first stage's](accelerates-resume-mistook-the-stage.md) in a script that leaves nothing out.

**Attempt.** Each loop that is left out gets a warning, which names `resume_at`. Undoing the fix would again mistrain every such script that is merely killed.

**Cost.** One warning in a right resume.

**Test.** `test_accelerate_goes_on_from_every_checkpoint_as_the_unbroken_run_did`, case `a_stage_that_is_lengthened_to_the_firsts`, expected to fail.
