# A silent majority cannot be replaced

**Fixed, given the operator's word.** Without that it cannot be.

**Found by.** The simulator and the checks of promises, which both excuse it.

**How it showed.** A job needs a resume if most of its workers go silent or restart on other machines, or if all that hold its last step die.

**Cause.** The rest cannot tell such members from ones that go on without them.

**Fix.** `ringsum hosts --gone` [buries them](../a-quorum-that-follows-the-ring.md), and the script `a_silent_majority_is_replaced_elsewhere_once_it_is_said_to_be_gone` passes. A job whose last step has died with its holders must still resume.

**Test.** `a_job_goes_on_when_a_silent_majority_is_started_again_on_other_machines` is expected to fail. It runs in the simulator. With a silent minority the same script
passes.
