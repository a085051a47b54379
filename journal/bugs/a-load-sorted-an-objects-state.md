# A load sorted an object's state

**Ended:** a checkpoint of 0.2.0 whose order is lost is now refused until that is accepted. See [the design](../loading-a-scripts-objects.md). What follows is from before that.

**Found by.** A comparison of a resumed job with an unbroken one.

**How it showed.** A script's own weight average zips its dict's values with the model's parameters. After any resume it mixed them up, with relative errors of 1.3 to 1.5, and exit 0.

**Cause.** `state_of` sorted each plain dict, so that a worker which had loaded an object's attributes would save the same bytes as one which had not.

**Fix.** The order is saved. If an object keeps another order in a load, that worker goes on saving it in the job's. A checkpoint of 0.2.0 lacks the header's `(is ordered)`, and is given to each object in that object's present order. If the object is empty until the load, the order that 0.2.0 lost cannot be known.

**Test.** `test_an_object_gets_its_state_in_the_order_that_was_saved`, `test_a_state_that_was_saved_sorted_comes_back_in_the_objects_order`.

**Cost.** One more key in a checkpoint's header.
