# A load changed a sparse tensor's layout

**Found by.** A reading of the packing code.

**How it showed.** A COO tensor came back with dense rows, and a CSR tensor came back dense.

**Cause.** Only an embedding's gradient had been thought of.

**Fix.** The description names the layout and the dense dimensions, for COO, CSR and CSC. Stored zeros are still not kept.

**Test.** `test_a_sparse_tensor_keeps_its_layout`.

**Cost.** Two more fields for such a tensor in a header. Older ones load as before.
