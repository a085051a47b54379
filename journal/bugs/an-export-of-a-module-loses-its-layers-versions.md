# An export of an inner module lost its layers' versions

**Fixed.**

**Found by.** A black-box check of saves and loads at 02a09384.

**How it showed.** `--part ema/module` loaded without an error, and a versioned layer converted its weight as if it were old.

**Cause.** The part was built as a plain dict.

**Fix.** It carries the versions under its prefix.

**Cost.** None.

**Test.** `test_an_export_of_an_inner_module_has_its_layers_versions`
