---
status: fixed
---
# merged-stores-hide-pointer: a local pointer in a packed struct was saved

**How it showed.** A block copied `struct Leg { int from; const char *name; int to; }`, packed, field by field, and `name` was a literal. At `-O2` it committed, and the next process crashed on the pointer. At `-O1` it was refused.

**Found by.** A model that tested the fix for [loop-becomes-memcpy](loop-becomes-memcpy.md), on real processes.

**Cause.** GCC merged the three stores into two of numbers before the pass saw the twin.

**Fix.** Twins are compiled without store merging.

**Test.** `a_pointer_to_the_processs_own_memory_is_not_saved`, in its case `one_between_the_fields_of_a_packed_class`.

**Cost.** Small neighbouring fields that a block writes take a call of the runtime each. That was not timed. Code outside blocks is as before.
