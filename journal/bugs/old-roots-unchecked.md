---
status: open
kind: wrong
summary: A root that C or release 0.1.0 set has no layout, so a changed type opens it if it fits in the block and has no other tag.
workaround: Call `record_layout` once.
tests: [`a_root_that_has_no_layout_refuses_another_type`](../../crates/holdfast/tests/layouts.rs)
---
# old-roots-unchecked: a root with no layout opens as a changed type (limit)

Found by a model reading the guides. It takes a root that C or release 0.1.0 set, until `record_layout`.

**Cause.** Such a root stores an address and at most a tag, so there is nothing to compare the program's types with.

**What was fixed.** The heap knows the length of the root's block. A type that is larger, and so would read and write its neighbours, is refused. That costs one more line at each attachment's first opening.

**Why the rest stays.** The program that wrote the data and a changed one find the same bytes, so no check can accept one and refuse the other.
Recording the first program's layout could lock the right one out. Refusing all would stop every program that shares a root with C.

| what else might be seen | why it cannot count |
|---|---|
| A type that is smaller than its block, or a pointer in it that leads to no block | Right programs have those: a root may lead to the first of several, and an unused field may dangle. |
| The layout from before an untyped `hf_root_set` | The caller may have stored another type, even at the same address. Python and `show` would then decode it by the old one, which is a new wrong answer. |

**Test.** `a_root_that_has_no_layout_refuses_another_type`, whose last part is expected to fail.
