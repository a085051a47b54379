# A save replaced the link that led to its volume

**Fixed.** Found by a tester of the operator's tools.

**How it showed.** With `model.pt -> /volume/model.pt`, `model.save` left the result on the local disk, in the link's place. The volume kept the old model. `torch.save` writes through.

**Cause.** The draft was renamed over the name itself, which suits `last -> step-9`.

**Fix.** A link that leads out of its own folder, or into a mount, is followed, and the draft is made beside what it leads to. A link to a neighbour is replaced as before, since to follow it would destroy a checkpoint.

**Test.** `test_a_save_follows_a_link_to_another_volume`.

**Left.** In the tester's own script the "volume" is a plain folder beside the link, so it still shows the old model. Nothing tells that from `last -> step-9`, and the save is whole at its path.

**Cost.** What such a link leads to is now overwritten, as by `torch.save`. If that is a mount, the save needs `merge=True`.

**Attacked.** A tester of this fix found that a link to a device, such as `/dev/null`, had the device replaced. Such a link is no longer followed (`test_a_save_replaces_no_device_or_pipe_that_a_link_leads_to`).
The same tester found that the fix [overwrote an earlier checkpoint](a-save-overwrites-the-checkpoint-that-a-link-leads-to.md).

**Attacked again**, by reading the rule for devices and by its tests. Nothing was found.
