---
status: open
kind: wrong
summary: Spare bytes can get two meanings if a build renames their struct, names them and creates a root, an old build copies such a value to another root, and a third build with the old name then names the same bytes there.
workaround: Do not rename a struct in the build that gives it a new field.
tests: [`a_field_that_is_carried_from_a_renamed_struct_keeps_its_meaning`](../../crates/holdfast/tests/new_fields.rs)
---
# renamed-spare-bytes: a field of a renamed struct is not on record under the old name

**Found by.** A model, by reading, while it fixed [the other ways through a rename](spare-bytes-named-twice.md). The test shows it.

**How it shows.** One build calls the struct `Task`, names its spare bytes `cost`, and creates a root. An old build opens that as a `Job`, and copies it to a root of its own. A third build records `price` in the same bytes of that `Job`, and reads the cost.

**Cause.** Structs under different roots are matched by name. Only the old build knows that its `Job` is that root's `Task`, and opening a root records nothing.

| option | result |
|---|---|
| Match by any name if the program and its root have different names for the struct. | Built. It refuses a third build that has renamed the struct too, and the old build once both fields exist. Here the third build has no such sign. |
| Always match by any name. | Reasoned. It would refuse a new field of `Truck {id; spare}` because of an unrelated `Stop {id; x; y}` of the same size. |
| Refuse the old build until it has called `record_layout`. | Reasoned. That closes it, but stops running old builds after every such rename, and any Python program whose class has another name. |
| Let opening record the old name. | Reasoned. The section may be read-only, or be undone while the program keeps the pointer. |
