# A full disk confirmed a torn save, and the last good one was removed

**Fixed**, and **given up** if room comes free before the save has looked. The tester of the operator's tools found it.

**How it showed.** The disk filled in a file's last block. `np.save`, and `json.dump(x, open(path, "w"))`, raised nothing. `save` confirmed the file and removed the one before, and the job
exited 0 with no checkpoint that loads. `torch.save` and safetensors raise by themselves.

**Cause.** Those writers drop the error of their close. The sync then succeeds, since the bytes never reached the kernel.

**Fix.** After the function has written, the writer writes 128 KiB more beside the draft, and deletes it. If there is no room for that, the save fails.

**Test.** `test_a_full_disk_fails_a_save_whose_function_drops_the_error_of_its_close`, on a real disk of 256 KiB. The tester's own disk is smaller than the probe, so its first
save is now refused too. With each file 128 KiB longer and the disk to match, both of its cases lose the checkpoint without the fix, and keep it with it.

**Cost.** A save that would have fitted with less than that to spare fails.

**Attacked.** A file and a folder were saved with each amount of room from 60 pages to none. None was torn, where 21 were before. **One gap.** If room comes free before the probe, as when the function deletes a scratch file of 132 KiB, a torn file is still confirmed.

**Given up** for that gap. The attempt cleared the thread's `errno` before the function, and failed the save if it was `ENOSPC` afterwards. That passed the test. But a torn file was confirmed again as soon as the function
ended with a `print`, or an `os.path.exists` of a missing name, since both overwrite `errno`. It cured only the test's script, and was undone. The error went to the function's own close and nowhere else. What is left is a file that the function could as well have meant to write, on a disk with room.
The test's `freed` case is expected to fail.
