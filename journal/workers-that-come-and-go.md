# Workers that come and go

## The design

1. **Sponsors.** In a ring of 64 or more, a joiner's sponsor is one of a few members, which a hash of its rack picks. All members hold the same snapshot, so any can offer it. A serialized state keeps its one sponsor.
2. **Relays.** A joiner asks its relay for many chunks ahead, and takes the members' verdict on the digests from it.
3. **Slices at once.** When many joiners wait, members copy their slices at the start of a step and not at its end.
4. **A newcomer's first round.** In a ring of 34 or more under `auto`, a few newcomers sit their first round out unasked, and many are waited for.
5. **Halls.** Each large hall holds a whole copy of a snapshot, and a joiner asks the nearest holder.
