# A resume with a layer unfrozen crashed

**Fixed.**

**Found by.** A black-box check of the frameworks at 02a09384.

**How it showed.** Lightning, `DataParallel` and the hook died with an error about the codec's bytes.

**Cause.** The codec's statistics are for one list of tensors.

**Fix.** They start afresh, aloud, as in a `Job`. The owed sum goes by name. A first try also let in another model's state, which an older test caught. So the state now has a digest of all parameters' shapes, and only the same model's is let in.

**Cost.** A state of 0.3.0 has no such digest, so it must be resumed once with its old layers. The error says so.

**Test.** `test_a_fit_resumes_with_a_layer_unfrozen`
