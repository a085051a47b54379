# A torn file replaced a good one

**Found by.** An earlier round's list of known bugs, shown again by a script.

**How it showed.** `json.dump(x, open(to, "w"))` met a full disk that then had room again, and 4,096 of 6,002 bytes were confirmed.

**Cause.** Python drops the error of a file that it closes by collecting it. `ndarray.tofile` drops that of its own `fclose`.

**Fix.** While a save's function runs, `open` is wrapped, and the draft's files note each write that fails. The save fails if such a file is still as that write left it.
NumPy seeks to where its write should have ended, so a seek past the end checks for room at once. The notes go through a pipe, so a forked child's are heard too.

The first fix used Python's warning about an unclosed file. Silenced warnings and archives escaped that, and it stays only for a module that has its own name for `open`.
Refusing every unclosed file would have broken scripts that work. Checking the format of archives inside a folder refused a copy of an open log.
Two more were weighed and not built. A thread that samples the free space would miss a short shortage and any quota. Calling the function twice would repeat its other effects.

**Cost.** `builtins.open` and `io.open` are replaced during the function. A warning filter for drafts and a `sys.unraisablehook` stay.

**Still open.** A program or native library whose error the function ignores, in a format with no length. Such a file has the same bytes as a whole, shorter one. An unclosed file is also missed if it comes from an early `from io import open` and warnings are silenced.

**Test.** `test_a_file_that_is_left_unclosed_is_confirmed_only_if_the_disk_took_it_all`, whose case of `os.system` is expected to fail, and `test_a_folder_is_confirmed_only_if_the_disk_took_each_file_in_the_end`.
