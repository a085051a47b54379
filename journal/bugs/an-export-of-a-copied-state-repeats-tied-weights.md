# An export of a copied `state_dict` has a tied weight twice

**Open.**

**Found by.** A black-box check of saves and loads at 02a09384.

**How it showed.** `--part best` of a `copy.deepcopy(model.state_dict())` writes both names to `.safetensors`, so `load_model` raises. `load_file` and the `.pt` export work.

**Cause.** Ties are found by identity, and a copied `state_dict` has two tensors over one storage.

**Fix.** None was built. Finding ties by memory would make them one object after a load, and that worker's record of ties would then differ from the others'.

**Test.** `test_an_export_of_a_copied_state_dict_has_a_tied_weight_once` is expected to fail.
