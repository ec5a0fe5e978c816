---
status: fixed
---
# load-runs-out-of-arenas: in a fragmented space, a load stopped at 127 MiB

**How it showed.** With 200 MiB free in stretches of 64 KiB, a load got `HF_NO_SPACE` after 127 MiB. With 512 MiB free, that took 142 s.

**Found by.** A model, in its check of the library and its client at release 0.4.0.

**Cause.** A load had one record, which listed 2,036 arenas. And each reservation searched the whole space for every larger size first.

**Fix.** A load whose record is full opens another. Each is an ordinary record, which any release sweeps, and every chunk and the publication read them all. It is linked behind the full one, since the load's own try may have read the list's root.
After a short arena, only one reservation in 64 looks for a longer one.

**Test.** `a_load_takes_more_short_stretches_than_one_record_lists`, in [loads.rs](../../crates/holdfast/tests/sections/loads.rs).

**Cost.** A chunk reads one more line for each further record.

**What a test of the fix found.** A model found two more bounds.

- *load-runs-out-of-mappings.* A load stopped at about 32,740 arenas, since advice for huge pages kept the kernel from merging their mappings. Arenas under 2 MiB now get none. The test is `short_arenas_share_their_mappings`, in [arena.rs](../../crates/holdfast/src/space/load/arena.rs).
- *long-sweep-fails-alloc.* A dead load's 1,919 arenas were freed one to a section. With flushes of 8 ms, an allocation waited 56 s for that, and then blamed the root. A section now frees up to 128 short arenas. The test is `a_dead_loads_short_arenas_are_freed_many_to_a_section`, in [tests.rs](../../crates/holdfast/src/space/load/tests.rs). The sweep still has no deadline of its own.
