---
status: fixed
---
# old-build-drops-enumerators: an old build erased what a newer one had recorded

**Found by.** A model, in a check of the C++ and Python connectors of 0.4.0.

**How it showed.** One build stored `delivered = 2`. An older one, which lacked that enumerator, set the root to a copy or called `record_layout`. A third, with `lost = 2, delivered = 3`, was then let in, and read the shipment as lost.

**Cause.** Setting a root replaced the stored enumerators by the program's, to allow for renamed ones. `record_layout` replaced the whole layout unless it had spare bytes. So Rust's and Python's erased all enumerators, and the tags of inner types.

**Fix.** A layout only gains knowledge. Enumerators are merged by name, and every other mark by itself. Recording keeps all that only the root knows, fields' names too.

**Cost.** The old name of a renamed enumerator stays on record, since a build that has it may still run. To give that name another number, call `forget_layout` first.

**Tests.** `a_root_that_is_set_again_has_the_enumerators_of_all_its_programs`, in [tests.rs](../../crates/holdfast/src/typed/layout/tests.rs), and `recording_erases_nothing_that_another_program_has_stored`, in [new_fields.rs](../../crates/holdfast/tests/new_fields.rs).
The first replaces a test which demanded that the old name be forgotten.
