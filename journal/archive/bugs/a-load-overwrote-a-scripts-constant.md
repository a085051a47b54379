# A load overwrote a script's constant

**Ended:** an object whose load assigns must now say `InPlace` or `ByValue`. See [the design](../../loading-a-scripts-objects.md). What follows is from before that.

**Found by.** A comparison of a resumed job with an unbroken one.

**How it showed.** A curriculum's `state_dict` named one of two constant tensors. A resume wrote the other's values into it, and later stages trained with the wrong class weights.

**Cause.** Any tensor that a `state_dict` gave was taken for the object's own, and written in place. The wrapper's first copy did the same.

**Fix.** `rooms_of` gives only the tensors of modules and optimizers, and declared ones. Other objects, and a layer's extra state, get new tensors, as from `torch.load`. The first copy also keeps a `defaultdict` or a named tuple.

**That fix caused a bug**, which an attempt to break it found. An object changed its tensor in place, a loss held it too, and the resume cut the loss off.
So a job's state now says which of an object's tensors are still its first, as it does for dicts, and those are filled. A checkpoint of 0.2.0 does not say, and fills them all as before.
The wrapper's first copy has no such history: it keeps a tensor that is equal, and replaces one that differs.

**Test.** `test_a_tensor_that_an_object_shares_stays_shared`, `test_a_constant_that_an_objects_state_names_is_not_overwritten`, `test_a_constant_in_a_layers_extra_state_is_not_overwritten`, `test_the_first_copy_keeps_the_types_of_tracked_containers`.

**Cost.** During a load, the tensors that an object has replaced are held twice, on the model's device if they lie there. An average that is an `nn.Module` is still held once.

**Still open.** The wrapper's first copy cuts off a tensor that differs from rank 0's: `test_the_first_copy_fills_a_shared_tensor_that_differs` is expected to fail.
A checkpoint of 0.2.0 can still overwrite a constant. No load can mend that: a constant that was set aside, and a shared tensor that was changed in place to the same values, leave the same bytes there.

[The design's account](../../loading-a-scripts-objects.md) has the later attempts.
