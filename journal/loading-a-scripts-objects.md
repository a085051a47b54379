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
| Fill a first tensor unless the saving job had set it aside and still held it, as seen through weak references. One worker told its view in an extra round before each save. A load that changed what it was handed was repeated with copies. Memory that the state shared with an optimizer was shared again. | Released, and removed. Six cases stayed wrong, since a constant and a shared tensor can look alike. Healthy workers' headers could differ, so a joiner had to take one member's word. The extra round could take a leaver's flush. |
| Ask every object, dict or list that holds tensors for a declaration. | Not built. It stops most scripts, and for most the two meanings are the same. |
| Fill in place by default, and refuse when a tensor is first replaced. | Not built. The refusal would come at the first epoch's end, for a script as plain as `seen["scores"] = []`. |
| **Try the load at the start, and ask only if it replaces a tensor.** | Kept. |

## The rule

1. An object is handed new tensors, as from `torch.load`. At the job's start it is handed a copy of its own state. If its tensors stay where they are, its load fills them, and both meanings agree. If not, it is refused until the script says `InPlace` or `ByValue`.
   The wrapper's first copy is its own trial, so it asks only where a tensor differs from rank 0's.
2. A dict or a list needs no declaration. The header says which of its parts are still those of the start. That follows from the objects' identity alone, is the same on every worker, and has had no open case, so it stayed.
3. Memory that comes to be shared with a module or an optimizer is refused, since a restarted script would not share it. Two lists may hold one tensor: `best["loss"] = loss` beside `history.append(loss)` is too common to refuse, and nothing writes into it.
4. A header now depends only on values. So a joiner that finds no majority for one raises, as it does for a slice.

**Cost.** An object that has tensors is loaded once more, at the start. An average whose load assigns needs one edit. A layer with loading code of its own is held twice during a load, on its device.
`optimizer.load_state_dict(best)` without a `deepcopy` is refused when it first happens, which may be late in a run.

## Schedulers

An accepted change used to step each scheduler again from its start, with the old settings and with the new. That took 277 lines, and still kept old rates. A changed scheduler is now refused.
One case was kept, since it is the usual cure after a collapse and is exact without any replay: a new rate multiplies the present one, for PyTorch's schedulers whose rates are in proportion to the first.

The search of the heap for schedulers that were not declared went too. At first nothing replaced it, which gave up the refusal of a common mistake.
An `LRScheduler` marks its optimizer's `step`, so a new job now refuses a marked optimizer that no declared object holds. That also finds a scheduler which steps by epochs, and asks for one that is told its step, which was sound.
It misses a second scheduler beside a declared one, and `ReduceLROnPlateau`, which leaves no mark. `initial_lr` would not do as the mark, since the recipe's own Eden sets it.
