---
status: fixed
---
# aligned-struct-refused: an unchanged build was refused a root that 0.4.0 had let it share

**Found by.** A model that tested the fix of [spare-shifts-tuple](spare-shifts-tuple.md). No release had it.

**How it showed.** A second build of 0.4.0 had put a `double` into a struct's spare bytes, and nothing had moved: the struct was `alignas(8)` in a tuple, or lay behind a pointer of an opaque class. The first build was then refused for "another alignment".

**Cause.** Alignments that no layout had were inferred from the fields. We took a wrong inference to be wrong on both sides, which holds only while the fields are the same.

**Fix.** Where the stored layout has no alignments and more fields, the older build is let in. Only one with this release's headers, whose own figures show that a tuple has shifted, is refused. A held type that is no smaller than its class cannot move within it, and is not compared.

**Cost.** Two builds with the headers of 0.4.0 whose tuple has shifted look like those that have an `alignas`, so the older is refused only once either has been rebuilt.

**Test.** The second half of `a_new_field_may_not_shift_its_struct_within_a_class`, in [tests.rs](../../crates/holdfast/src/typed/layout/tests.rs).
