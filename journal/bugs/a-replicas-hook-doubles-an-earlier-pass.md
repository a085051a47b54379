# A replica's hook doubles an earlier pass's gradient

**Fixed.**

**Found by.** A black-box check at 02a09384.

**How it showed.** Two tasks' passes added up without `no_sync()`, under a compressed `ringsum.replicas.HookState` with `find_unused_parameters`. Each pass that added nothing to a head doubled its `.grad`, which ended at eight times DDP's, in silence. It takes `gradient_as_bucket_view`, or a gradient of zeros.

**Cause.** A replica takes its averages in DDP's own bucket. `Gradients.averages` does not zero the places of absent tensors, as `Exchange.averages` does. So the bucket keeps the earlier passes, and `_add_earlier` adds them again.

**Fix.** A replica zeroes the part of its bucket that nobody has added to, as a plain worker does.

**Cost.** None.

**Test.** `test_a_replicas_hook_keeps_a_gradient_that_a_later_pass_leaves_alone`.
