# Handing over a residual

**The problem.** `leave()` asked for a flush. That cost the others five steps, and put all residuals into an update of any size.

## The design

1. **Stepping out.** A leaver relays one round with no gradient, as before, so that the vote counts those that leave together. If enough stay, it
   steps out just after that commit. The next view lists it as an absentee that has `Left`, with its settled version, as it lists an evicted worker.
2. **Parts.** Its residual is dealt into 64 parts, in runs of 64 values, so every part has a little of every tile. Each part's *heir* is a pure function of
   the view: the member with the highest hash of leaver, part and member, in the leaver's rack if that is large enough. A view change moves only the parts of heirs that have gone.
3. **Fetching.** An heir asks the leaver for its parts by version, in its wire's idle time, and holds an eighth of a gradient at most (or 256 MiB).
4. **Taking.** An attempt adds the parts that its member holds to the residual that it reads, and the roll names them. So the commit that swaps in the heir's
   sealed residual is the one that takes those parts from the leaver. An aborted attempt or a refusal takes nothing.
5. **The view.** Every member was ready with every round that its ring committed, so whoever writes the next view knows those rolls. It records the parts that are gone as 64 bits
   beside the leaver's version. A leaver with none left is struck off in silence. A restart gets the rest back, and reads the parts that are gone as zeros until its first sum.
6. **Loads and discards.** An heir takes nothing of an earlier epoch, and zeroes the tensors that were discarded after the leaver's last sum.
7. **Time.** A leaver whose time runs out says so as it closes, and the next view writes the rest off aloud. One that is killed is an absentee like any other.

A leaver still asks for a flush where too few would stay to take a step, since nobody could inherit.
