# `InPlace` left a tensor stale

**Fixed.**

**Found by.** A black-box check of saves and loads at 02a09384.

**How it showed.** An object gave clones from `state_dict`, and assigned in its load. `InPlace` did nothing, the bare object was not refused, and a criterion kept its first weights.

**Cause.** An object's own tensors were looked for only in its `state_dict`.

**Fix.** Where that gives a copy, the attributes with the copy's values are its own too. `InPlace` fills them and puts them back, and a bare object that replaces them is refused at the start, as the guide says. Tensors in an inner object's attributes are not looked for.

**Cost.** A script with such a bare object now stops at its start, until it says `ByValue` or `InPlace`.

**Test.** `test_in_place_fills_the_tensors_of_an_object_that_gives_copies`, `test_an_object_that_gives_copies_and_replaces_its_tensors_must_say_what_it_means`
