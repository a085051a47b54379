# Tying a state again replaced a script's tensors, and loaded its objects twice

**Fixed.** An independent attack on the [fix for ties](a-load-unties-the-best-state-from-its-optimizer.md) found it, by copying states within one process.

**How it showed.** An average that was swapped in by `p.data = average` at the time of a copy was no longer the tensor that the script's variable named. An object whose load clears and refills a set lost that set. Two uncopied states of a model with buffers had another header than on the other workers.

**Cause.** The load put the owner's tensors in place of the holder's, by a second load of the holder's own state.

**Fix.** It points the holder's tensors at the owner's memory. Only a dict or a list still gets an optimizer's own tensors, since a header says where one recurs.

**Cost.** An object whose `state_dict` makes new views is left untied, as in 0.2.0. One whose load copies is now tied.

**Tests.** `test_a_declared_average_is_still_the_scripts_after_a_load_while_it_was_swapped_in`, `test_a_tied_object_is_not_handed_its_own_set_to_load`, `test_two_uncopied_states_with_buffers_are_described_alike_after_a_copy`.
