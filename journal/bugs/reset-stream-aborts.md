---
status: fixed
---
# reset-stream-aborts: a section that had replaced an older stream could not be undone (fixed)

**Found by.** A model testing the C++ clients.

**How it showed.** At `-O2`, a section assigned a new `ostringstream` to an older one, printed a number, and lost a conflict. The process stopped, blaming a pure function. At `-O0`, moving a class that derives from a string stream stopped it too.

**Cause.** libstdc++'s `fill()` sets the fill character at its first call. The stand-ins took it for a getter, so the log saw a foreign write. And the move constructor had no stand-in for a base.

**Fix.** Printing reads the character without setting it, and the stand-in for `fill()` logs its write. The base has its stand-in.

**Cost.** None.

**Test.** `plain::library::what_the_reference_lists_works_at_every_level_and_with_a_static_library`.
