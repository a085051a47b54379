# `lengths=` ignores `drop_last`

**No bug.** A reading of the code raised it.

`drop_last` spares a script a batch of another size. With `lengths=`, any batch may have another size, since workers get like numbers of frames.
Dropping samples would make none of them full, and no document promised it. The guide now says so.
