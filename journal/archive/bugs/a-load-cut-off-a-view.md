# A load cut off a tensor that its object gave as a view

**Ended:** an object whose load assigns must now say `InPlace` or `ByValue`, and replacing an `InPlace` tensor is refused. See [the design](../../loading-a-scripts-objects.md). What follows is from before that.

**Found by.** An attempt to break an earlier fix.

**How it showed.** `state_dict` gave a tensor detached, bare or as an array, and the load assigned. After a resume another holder of it had 1, for 21. So it went if a task gave both a new tensor.

**Cause.** First tensors were known by `id`, and every replaced one was taken for a constant.

**Fix.** They are followed by their memory, and one that the saving job had freed is filled too. At first the job itself kept some alive: those from `torch.from_numpy` or `torch.load`, and those that an earlier `Job` had seen. It now lets them go. **Still open** for such a replaced tensor, in a running worker that takes a copy, and by reading in a copy of the very round of its first replacement. It may by then be a constant.

**Cost.** See [the design](../../loading-a-scripts-objects.md).

**Test.** `test_a_shared_tensor_is_filled_however_its_object_gives_it`, `test_a_save_in_the_step_that_replaces_a_tensor_resumes_as_if_unbroken`. `test_a_running_workers_copy_fills_a_tensor_that_was_replaced_for_all_its_holders` is expected to fail.
