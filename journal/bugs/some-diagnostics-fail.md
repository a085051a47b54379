# Some diagnostics fail

**Open.**

**Found by.** A reading of the journal of 0.3.0.

**How it shows.**

- A `.pt` export to a full disk prints [PyTorch's traceback](../promises.md) in place of the cause.
- A misspelt `RINGSUM_` variable is ignored in silence.
- `ringsum stacks` often gets [no answer](../whisper-on-a-mesh.md) from a replica with a stopped process.
- `report.worst` is far off where gradients cancel, and `ringsum plan` once [gave 176 ms](../the-codec-against-its-roofline.md) for 378.

**Cause.** `torch.save` raises an error of its own, which the command does not expect. Nothing looks at variables that are no settings. `plan` has no term for memory's bandwidth. The others were not traced.

**Fix.** None was tried.

**Test.** `test_an_export_to_a_full_disk_says_so_without_a_traceback` and `test_a_misspelt_variable_is_named` are expected to fail. The other three have none.
