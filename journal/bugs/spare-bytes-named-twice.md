---
status: fixed
---
# Two builds could name the same spare bytes under different roots

**How it showed.** By reading, and then in a staged test. The roots `shop` and `depot` both lead to a `Job`. One build records `cost` at `shop`, and another `price` at `depot`, in the same bytes.
An old build may open both and move a job across, and the second build then reads a cost as a price.

**Cause.** Each root was compared only with its own record. The guide asked every build to record at all roots, and nothing checked that.

**Fix.** A struct's new fields are compared with those of its namesakes under all other roots, at two moments:

| when | catches |
|---|---|
| A root's record gains a field. | The second of two builds that extend roots which exist. |
| A program first opens a root that has fields in bytes which it sets aside itself. | A root that was created with the other meaning. Only such a program can carry bytes from one to the other. |

Creating a root is not checked. There nothing tells a new field from a migration to a changed struct of the same name.

**Cost.** Both moments list the roots. The second comes once for each attachment and layout, and only in a build that is out of date. Structs count as one if they have the same size and name.

**Renamed structs.** Two builds that also renamed the struct, each in its own way, were not compared. Now a program that has another name for it than its root has is compared with every struct of that size and those older fields, whatever its name.
Doing so always would refuse a `Truck` and a `Driver` that both began as an id and spare bytes. So [one way is left](renamed-spare-bytes.md).

The first fix compared only a field's name, place and outermost kind, so `[u64; 3]` passed for `[f64; 3]`, and any pointer for any other. Now the types are compared as a root's are. A field also [outlives its root](spare-bytes-outlive-their-root.md).

**Tests.** `spare_bytes_have_one_meaning_under_all_roots`, `spare_bytes_have_one_meaning_in_builds_that_rename_their_struct` and `new_fields_of_one_name_have_one_type_under_all_roots`, in [new_fields.rs](../../crates/holdfast/tests/new_fields.rs).
