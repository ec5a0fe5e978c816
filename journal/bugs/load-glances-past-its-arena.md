---
status: fixed
---
# load-glances-past-its-arena: a load took its own new queue for nearly empty

**How it showed.** A load read through an older block, and pushed 256 entries to a new queue. `approximate_len` said 16. A sharded `pop` in such a load chose its shards badly. Only 0.4.0 had the bug.

**Found by.** A model, which read how hints, glances and reading ahead meet.

**Cause.** Reading ahead had run on into the load's arena, and fetched the homes' zeros. `read` asks the arenas first, but `glance` asked the try.

**Fix.** A glance at an arena is a read.

**Test.** `a_load_that_has_read_ahead_into_its_arena_glances_at_its_own_bytes`, in [beside_loads.rs](../../crates/holdfast/tests/sections/beside_loads.rs).

**Cost.** None.
