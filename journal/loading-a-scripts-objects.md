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
| Have every worker follow them through each round, so that all come to one record. | To agree, workers had to forget a tensor that had once left. A restart in a second `Job` still differed, and later ties could not be saved. |
| Give new tensors, and refuse at the first launch an object that assigns a tensor which something else holds. | Not built. A constant and a shared tensor look alike then, so it refuses both, and each is a sound script. |
| **The three rules below.** | Kept. |

1. **A first tensor is filled in place, unless the saving job had set it aside and still held it.** Any other is new, with its ties, as from `torch.load`. That takes one look at the state, with weak references and no history.
   Nobody can see whether the array behind `torch.from_numpy` is still held. So such a tensor, once let go, gets memory of its own before it is filled.
2. **Workers need not agree on that.** Each one's view is true of a process that has the job's state, so any serves. Before a save, one worker tells its view in a round with no work, and all save that.
   A copy has its donors' own. If those differ, the transfer takes the majority's header, or else one member's, and its log says that their states differ.
3. **A load that changes what it was handed is repeated with separate copies of that.** It is then what `torch.load` gives.

**Cost.** A save waits one round of notes, if an object that is neither a module nor an optimizer has tensors. A step pays nothing: the earlier design's two more calls of `state_dict()` in each round, 24 ms for 2,000 tensors, are gone.
A load by the script's own code has a spare copy of those tensors on the host.

**What no look can tell.** A running worker's tensor that is not a first one may be a constant or shared, so [its copy](bugs/a-load-cut-off-a-view.md) gives a new one.
By reading, a constant is overwritten if the saving worker began with a copy of it and has let that go, while the loading one began with the constant itself and has it still.
