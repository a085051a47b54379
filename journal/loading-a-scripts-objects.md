# Loading a script's own objects

**The problem.** An object's `load_state_dict` may assign the tensors that it is given. If they are new ones, whatever else holds the old tensor, such as a criterion, is cut off.
If they are the old ones, filled, then a constant that the object merely pointed to is overwritten. Both showed as a resumed job that differed from an unbroken one.

| design | what went wrong |
|---|---|
| Fill every tensor in place, as 0.2.0 did. | Constants were overwritten. A load that zeroes first lost the saved values. |
| Give new tensors, as `torch.load` does. | Shared tensors were cut off, in scripts that 0.2.0 had resumed rightly. |
| Fill those that the object has had from the start, known by `id`. | Views were missed. Swapped tensors came out alike. A score that replaced a tensor made the workers' headers differ. |
| Know them by their storage. | Arrays were missed, and a score that moved a module made the headers differ. |
| Hold the first tensors strongly, so that addresses stay unique. | Not built. An average that is replaced in each step would be held twice for ever. |
| Leave this record out of what workers compare. | Not built. It lies in the index, whose hash is its name. |
| **The two rules below.** | Kept. Of 27 cases of `tests/job/test_job_objects.py`, the third design failed 20, and this fails one. |

1. **A tensor is filled in place, unless the saving job had set it aside and still held it.** Each look at the state holds its tensors until the next, so addresses can be compared
   between two looks. What work does to them is overlooked, since only some workers do it. When memory is freed differs among workers, so a round's note carries that.
2. **A load that changes what it was handed is repeated with separate copies of that.** It is then what `torch.load` gives. Nothing is inferred about the script's code.

**Cost.** For an object with tensors that is no module, each round calls `state_dict()` twice more. With 2,000 tensors that took 24 ms of processor time a round,
and the look for freed ones 0.2 ms, beside 48 ms for the two encodings that the checks already make (means of 30, on a busy machine). A note names a freed tensor only until one round has carried it.
A load by the script's own code has a spare copy of those tensors on the host.
A save waits one round if a first tensor has left the state since the last.
