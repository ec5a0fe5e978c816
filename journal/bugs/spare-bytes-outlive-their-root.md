---
status: fixed
---
# spare-bytes-outlive-their-root: a field was forgotten with its root

**How it showed.** One build records `cost` at the root `shop`. An old build copies a job from there to a new root, `archive`, and removes `shop`. A third build records `price` at `archive`, in the same bytes, and read the cost as a price.

**Cause.** Only roots kept the record of a field, and [the check across roots](spare-bytes-named-twice.md) saw those that were set.

| option | verdict |
|---|---|
| A root that is set or recorded shares its new fields with all others. | It misses a root that the new build creates. It must also guess whether a struct of the same name is a migration. |
| A root that is removed hands its fields on. | Every removal of a typed root would read all roots, in programs with no spare bytes too. A layout does not show which of its fields were spare. |
| The space keeps a record for each struct, apart from the roots. | New stored state, for backups too. It cannot tell that the fields of a root which the new build creates are new. |
| A layout that a root gives up stays, under a root with no address. | Tried. It left two ways: a program of 0.3.0 frees the layout of a root that it removes, and so does any program in a space that has stored no spare bytes yet, while an old build holds a copy in its memory. |
| A layout is copied to such a root when it is stored, and an old build opens no root whose layout lacks a copy. | Chosen. A field leaves its root unnamed only through such a build, so it is on record by then, whoever removes the root. Backups carry the copy, and removing its root forgets it. |

A hidden root marks the spaces that have ever stored spare bytes, so others keep nothing. They pay one more lookup when a layout is stored.

Bytes that a program carries in from a file or another space, or reads with no type, have no record here.

**Tests.** `a_field_keeps_its_meaning_when_its_root_is_gone`, `a_field_is_on_record_apart_from_its_root_from_the_start` and `an_old_build_takes_no_field_that_is_not_on_record`, in [new_fields.rs](../../crates/holdfast/tests/new_fields.rs).
