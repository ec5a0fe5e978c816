---
status: fixed
---
# old-roots-unchecked: a root with no layout opens as a changed type

Found by a model reading the guides. It takes a root that C or release 0.1.0 set, until `record_layout`.

**Cause.** Such a root stores an address and at most a tag, so there is nothing to compare the program's types with.

**First fix.** A type that is larger than the root's block, and so would read and write its neighbours, was refused.

**Fix.** The program that wrote the data and a changed one find the same bytes, so no check can accept one and refuse the other, and recording the first program's layout could lock the right one out.
So opening such a root with a type is `Invalid` until `record_layout`, which Python and C now have too. The checks of the tag and of the block's length have moved there.
Setting a typed root now always records its layout: the rule against that guarded only a program that had opened the root unchecked.

**Cost.** A program that shares a root with C needs that step once, and again after each `hf_root_set`.

| what else might be seen | why it cannot count |
|---|---|
| A type that is smaller than its block, or a pointer in it that leads to no block | Right programs have those: a root may lead to the first of several, and an unused field may dangle. |
| The layout from before an untyped `hf_root_set` | The caller may have stored another type, even at the same address. Python and `show` would then decode it by the old one, which is a new wrong answer. |

**Tests.** `a_root_that_has_no_layout_refuses_another_type`, and the samples of release 0.1.0 in `testing/stored`, which open whole after the step.
