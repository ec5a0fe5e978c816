# A struct gains fields in bytes that it has set aside

**Problem.** One more field in a stored struct had every program refused, and the migration began by stopping the job.

**Choice.** `Spare<N>` is an array of bytes with a name in the layout, so the stored form keeps its version, and every reader of layouts can show it.
Two layouts are compared without the fields that lie in the other's spare bytes. The root keeps the union of all builds' fields, and only the spare bytes that all have left.
Nothing changes on the path of a read or a write, so only the opening of a root costs more, and its comparison is remembered. In one run of `bench/spare.cpp` on four busy cores, that took 1.0 ms with no spare bytes, 1.4 ms in the new build and 14 ms in the old, which lists the roots. Updates took 4.9 and 6.1 ms, nearly all of it the flush.

| option not taken | why not |
|---|---|
| Opening a root records its new fields. | The section may be read-only, or be undone while the program keeps the pointer. A second build could then name the same bytes otherwise, and both would be let in. |
| A store leaves the spare bytes of its place alone. | A sort or a swap in an old build would then leave the new fields behind, with another object. |
| Structs that grow at their end. | Arrays and containers have the old size built in. |

**What cannot be told.** An old build that overwrites an object with a value made afresh may mean to replace it or to update it. We take it to be a new object, whose new fields are zero.
And a build that turns a field into spare bytes looks like an old one, and is treated so.

Roots are also [compared with each other](../bugs/spare-bytes-named-twice.md).

**A trap.** A Rust root's tag hashes its fields, so it refused the new build although the layouts agreed. A type that leads to spare bytes now has no tag.

**Tests.** `crates/holdfast/tests/new_fields.rs` runs four builds against a local model, with kills of nodes.
