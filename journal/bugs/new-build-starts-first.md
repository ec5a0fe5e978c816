---
status: fixed
---
# new-build-starts-first: a new build was refused a root that an old build had made after it started

**Found by.** A model that used 0.4.0 from its documents alone.

**How it showed.** Both builds of [the guide](../../docs/guides/new-fields.md) started on an empty space. The new one called `record_layout`, the old one made the root, and the new one was told to call `record_layout` first.

**Cause.** Recording did nothing for a root that was not set, and what it did for one that was set ended with that root.

**Fix.** Recording also keeps the program's layout for the root's *name*. Whoever makes a root of that name later takes those fields into its spare bytes, if the two layouts agree, and [no other root says otherwise](early-record-bars-old-builds.md).

| option not taken | why not |
|---|---|
| `root_or_create` and `root_or_load` record. | `root` would still be refused, and so would a read-only section. |
| The layout waits under the unset root itself. | It is lost when the root is removed and made again. |

**Cost.** A hidden root and a copy of the layout for each name that a layout with spare bytes is recorded for, and one more lookup when such a root is made. The old build must run with this release's library.

**Test.** `a_field_is_recorded_for_each_root_of_that_name_that_an_old_build_makes_later`, in [new_fields.rs](../../crates/holdfast/tests/new_fields.rs).
