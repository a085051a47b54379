# A silent majority cannot be replaced

**Open.**

**Found by.** The simulator and the checks of promises, which both excuse it.

**How it showed.** A job needs a resume if most of its workers go silent or restart on other machines, or if all that hold its last step die.

**Cause.** The rest cannot tell such members from ones that go on without them.

**Fix.** None has been tried.

**Test.** `a_job_goes_on_when_a_silent_majority_is_started_again_on_other_machines` is expected to fail. It runs in the simulator. With a silent minority the same script
passes.
