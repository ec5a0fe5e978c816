---
status: fixed
---
# padded-assignment-saves-pointer: an assignment saved a local pointer

**How it showed.** With `struct Job { const char *name = nullptr; int amount = 0; }`, a block's `*saved = job` committed a pointer to the process's own memory. The next process crashed on it.

**Found by.** A model that tested the client libraries, on real processes.

**Cause.** The pass [finds pointers by their type](local-pointer.md). A derived class may use the padding at the end of a class that is no C struct, so GCC assigns such a class as an array of bytes.

**Fix.** The reference still names the class. The pass takes that type if the bytes cover all of its fields.

**Test.** `a_pointer_to_the_processs_own_memory_is_not_saved`, in its case `one_in_a_class_with_padding_at_its_end`.

**Cost.** Such an assignment looks at its pointers, as others do.
