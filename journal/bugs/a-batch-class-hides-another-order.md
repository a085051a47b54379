# A batch of a class hides a stream's other order

**Fixed.**

**Found by.** A black-box check at 02a09384.

**How it showed.** A stream shuffled without a seed, and its batches were dataclasses or SpeechBrain's `PaddedBatch`. Under `on_other_order="refuse"`, a `Loader` resumed in silence, with a quarter of the samples twice and a quarter never. Lightning did the same if the batch kept its tensors in a dict.

**Cause.** `fingerprint.digest` takes only the name of an unknown class. The frameworks' `marks.digest` reads an object's attributes, but not those that are mappings or objects.

**Fix.** The digests also cover the tensors inside such an object. A state of 0.3.0 is compared by its older digest.

**Cost.** A `Loader` walks one such batch of a stream in each step.

**Test.** `test_a_stream_of_objects_in_another_order_is_refused` and `test_a_frameworks_digest_sees_the_tensors_in_an_objects_dict`.
