---
status: open
kind: wrong
summary: A new field reads another build's value, and not zero. It takes a field in the same spare bytes that only one root recorded, an old build that moved objects from there to another root, and the removal of the first root.
workaround: Call `record_layout` for every root that leads to the struct, also for those that old builds create later, before you remove one.
tests: [`a_field_keeps_its_meaning_when_its_root_is_gone`](../../crates/holdfast/tests/new_fields.rs)
---
# spare-bytes-outlive-their-root: a field is forgotten with its root

**How it shows.** One build records `cost` at the root `shop`. An old build copies a job from there to a new root, `archive`, and removes `shop`. A third build records `price` at `archive`, in the same bytes, and reads the cost as a price.

**Cause.** Only roots keep the record of a field, and [the check across roots](spare-bytes-named-twice.md) sees those that are set.

**Why it is open.** No option was built.

| option | drawback |
|---|---|
| A root that is set or recorded shares its new fields with all others. | It misses a root that the new build creates. It must also guess whether a struct of the same name is a migration. |
| A root that is removed hands its fields on. | Every removal of a typed root would read all roots, in programs with no spare bytes too. A layout does not show which of its fields were spare. |
| The space keeps a record for each struct, apart from the roots. | This is complete. It is new stored state, for backups too, and needs a way to forget a struct. |
