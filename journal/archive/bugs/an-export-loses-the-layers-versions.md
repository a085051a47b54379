# An export lost the layers' versions

**Ended:** the versions are now a part of any `state_dict` in the state. See [the design](../../loading-a-scripts-objects.md). What follows is from before that.

**Found by.** An independent test of the operator's tools, on real jobs.

**How it showed.** Loaded from `ringsum export`'s `.pt` or from `load_checkpoint`, PyTorch's quantization observers took their state for an old one, and reset `eps` in silence.

**Cause.** A checkpoint did not hold `state_dict()._metadata`.

**Fix.** The header has the version of each layer that has a key. Older releases pass over it.

**Cost.** A name in the header for each such layer.

**Impossible** for a checkpoint of 0.2.0, which has no versions, and for `.safetensors`, whose loader gives none. A `--part` inside a module has none either, like any slice of a `state_dict`.

**Still open** for a copy of a `state_dict` that the script keeps in a dict, a list or an object. Keeping its versions [set a joiner apart](layers-versions-set-a-joiner-apart.md). `test_a_copy_of_a_state_dict_keeps_the_layers_versions` is expected to fail.

**Test.** `test_an_export_and_a_loaded_checkpoint_keep_the_layers_versions`.
