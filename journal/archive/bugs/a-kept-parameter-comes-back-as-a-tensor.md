# A parameter that a `Job`'s state has gained is described differently after a copy

**Ended:** the sharing is now refused when it arises. See [the design](../../loading-a-scripts-objects.md). What follows is from before that.

**Open.** Copying states within one process found it. It has not been shown in a running job.

**How it shows.** A script appends one of its model's `nn.Parameter`s to a list in `state=` during the run. A worker takes a copy, and all append it again. That worker's header and list of tensors now differ from the others'. Workers compare such descriptions, and all must save the same bytes.

**Cause.** A header does not say that a tensor is a parameter, so the load makes a plain tensor and points it at the weight's memory. `Packer` knows a repeat by its identity: it sees one tensor twice on the donor, and two on the worker that took the copy.

**Tried.** Nothing yet. `tie_again` would have to put the parameter itself in the list, as it does an optimizer's tensors.

**Test.** Expected to fail: `test_a_parameter_that_a_list_has_gained_is_described_alike_after_a_copy`.
