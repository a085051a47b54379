# A torn file replaced a good one

**Found by.** An earlier round's list of known bugs, shown again by a script.

**How it showed.** `json.dump(x, open(to, "w"))` met a full disk that then had room again, and 4,096 of 6,002 bytes were confirmed.

**Cause.** Python drops the error of a file that it closes by collecting it.

**Fix.** Python warns of such a file just before it flushes it, which lets the save watch that write. Refusing every unclosed file would have broken scripts that work. Archives close their files without a warning, so a save that is one archive is checked by its format. Checking those inside a folder refused a copy of an open log.

**Cost.** A warning filter for drafts, and a `sys.unraisablehook` that passes all else on. **Still open:** a writer that itself swallows the error, in a format with no length, and a function that silences warnings.

**Test.** `test_a_file_that_is_left_unclosed_is_confirmed_only_if_the_disk_took_it_all`, whose case of `tofile` is expected to fail.
