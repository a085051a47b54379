# A load changed a tensor's strides

**Partly fixed.**

**Found by.** A black-box check of saves and loads at 02a09384.

**How it showed.** An optimizer's column-major bases came back row-major. The restarted worker rounded differently, and left with code 70.

**Cause.** The header had no order of dimensions.

**Fix.** The header has it, and `requires_grad`, for each tensor or array that a load makes anew: an optimizer's, and one that has entered a dict or a list. A moment that is laid out like its parameter records nothing, and follows the parameter.

Nothing is recorded for a module's tensors or those of an object with a `load_state_dict` of its own, since their own load may keep other strides, and the workers' headers must be equal. So a buffer that a task replaces by a column-major one of the same shape still comes back with its first strides.

**Cost.** One more copy of each such tensor in a load. The format gains an optional entry.

**Test.** `test_a_new_tensor_or_array_comes_back_with_its_strides`, `test_an_optimizers_statistics_come_back_as_they_were_wherever_they_lie`, `test_moments_follow_their_parameter_into_another_memory_format`
