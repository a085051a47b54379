# A hook without its optimizer loses the holdback

**Open.** [The correction of Adam's second moment](../the-second-moment.md) caused it.

**Found by.** An independent check of that change.

**How it showed.** Under `HookState(model)`, an image classifier below its best rate ended 18% above float32 with another package's Adam, or with AdamW on master copies of the weights. At 02a09384 it lost 9%. Such an Adam beside PyTorch's own loses the holdback too.

**Cause.** The holdback is chosen when the ring forms, before such a hook has seen an optimizer. It assumes PyTorch's Adam, which then loses nothing and would otherwise lose 9%. That is the usual case, so the choice stays.

**So far.** After 100 steps without that Adam, the hook warns and names the edit. A job that mixes the two is warned at its start. A fix would turn the holdback off only on meeting Adam. For exact resumes, the codec's saved state must then hold that switch.

**Test.** `test_an_adam_that_is_not_corrected_keeps_the_holdback_under_a_bare_hook` is expected to fail.
