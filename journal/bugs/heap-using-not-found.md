---
status: fixed
---
# heap-using-not-found: a `Using` whose maker had returned belonged to no stack (fixed)

**Found by.** A model testing the fix of [fiber-writes-to-other-section](using-across-await.md), which made the slow form.

**How it showed.** A function returned an object with a section and its `Using`. Beside another fiber's section, its `->` threw `Invalid`. With no fiber at all, each `->` of a nested section took 2,400 ns instead of 8.

**Cause.** The stack of a thread's first scope was looked for only when a second began, by its place and its maker's frame. By then neither was on any stack.

**Fix.** A scope that does not lie in its maker's frame walks its stack when it begins.

**Cost.** One walk, of a few microseconds, for each such `Using`. A body's own needs none.

**Test.** `cpp::each_fiber_follows_pointers_through_its_own_section`, in its case `a_kept_scope_is_its_fibers`.
