---
status: open
kind: wrong
summary: A snapshot or a recent section that is given the handle of a collection which a later load has made may read part of it, if its moment lies within that load's commit. At any earlier moment the handle is `Invalid`.
workaround: Read the handle from the space in the section that uses it.
tests: [`a_snapshot_from_before_a_load_refuses_the_handle_of_a_map_that_the_load_has_made`](../../crates/holdfast/tests/sections/beside_loads.rs)
---
# later-handle-sees-load: a load's serials pass before it is published (open)

**Found by.** A model, which looked for the mistake of [reader-sees-unpublished-load](reader-sees-unpublished-load.md) elsewhere.

**Cause.** A load saves its blocks, serials and all, before it commits. Nothing in an older state leads there, but a program can carry a handle from a later section to an earlier one. Unlike a hint, a handle has no room for a time.

**Why it is open.** Two ways were weighed, and neither was built.

| option | verdict |
|---|---|
| Such a section first reads the list of loads | That is complete. But it would need the network, and one more home, for a collection whose pages are all cached. |
| The load's own try writes the serials | The one to try. A load of very many collections would pass the limit on a try's writes, so it needs a bound. A large map's buckets each have the serial, so such sections would also have to read its seal. |
