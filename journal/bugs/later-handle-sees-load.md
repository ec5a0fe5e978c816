---
status: fixed
---
# later-handle-sees-load: a load's serials passed before it was published

**How it showed.** A section whose moment lay within a load's commit was given the handle of a collection that the load made, and read part of that. It held for snapshots, and for sections that were begun early by hand.

**Found by.** A model, which looked for the mistake of [reader-sees-unpublished-load](reader-sees-unpublished-load.md) elsewhere.

**Cause.** A load saves its blocks, serials and all, before it commits. Nothing in an older state leads there, but a program can carry a handle from a later section to an earlier one. Unlike a hint, a handle has no room for a time.

**Fix.** A load sets the top four bits of each serial that it draws. A try that finds such a serial reads the list of loads, and refuses a collection that lies in an arena. The process notes when it saw the collection published, and tries that read no earlier skip the list.
A load's own try and an executor's runs skip it too, since they are validated when they commit. A loader of 0.4.0 does not mark its serials, so its loads can still be seen early.

| other option | why not |
|---|---|
| Every snapshot reads the list of loads | It would need one more home for collections that no load has made, and would leave out ordinary sections. |
| The load's own try writes the serials | A load of very many collections would pass the limit on a try's writes. And every lookup in a large map would have to read its seal. |

**Test.** `a_section_from_before_a_load_refuses_the_handles_of_what_the_load_has_made`, in [beside_loads.rs](../../crates/holdfast/tests/sections/beside_loads.rs), tries seven kinds of collection in three kinds of section.

**Cost.** A process's first use of each collection that a load has made reads the list of loads, and so needs that list's home. If the try writes, it can conflict with a load's step then. The same goes for one in 16 of the collections of 0.4.0.
A process remembers about 500,000 such collections, and each later try takes a read lock to ask. A load's serial has 35 random bits, where others have 39.
With 16 threads on five crowded cores, lookups in many loaded collections were slower than in 0.4.0: arrays by 1.8 to 3 times, maps by 1.4 to 1.9, and in tries that write by up to 1.8.
The need for that home is [loaded-needs-lists-home](loaded-needs-lists-home.md).
