---
status: fixed
---
# plain-union: `plain!` accepted a union behind `#[cfg]`

**How it showed.** With the struct removed by `#[cfg]`, a union of the same name and size became `Plain`, though another of its fields was a reference.

**Found by.** The review of `b30b8ef7`, which saw it but wrote no case.

**Cause.** The macro proves that a type has no other fields by a pattern that lists them all. A union's pattern lists exactly one.

**Fix.** A second pattern, `Name { .. }`, which no union takes.

**Test.** A `compile_fail` example in the macro's documentation.

**Cost.** None.
