---
status: fixed
---
# static-stand-in-aborts: a static `random_device`, or a static that called `localtime`, ended the program

**Found by.** A model that tested the library of 0.4.0.

**How it showed.** Either was first reached in a section, and the process stopped: the initialiser had "changed or kept memory that its section may undo".

**Cause.** The device's 5 KB are copied with no type, and had [stale addresses](static-stale-bytes.md) from the heap. And `localtime` wrote the runtime's own result, which the section had written before.

**Fix.** Bytes of no type are no longer searched. The results of `localtime`, `ctime` and their kin mean something only just after the call, and so count as `errno` does.

**Test.** `a_static_may_use_the_library_as_its_section_has`, in [surroundings.cpp](../../crates/ffi/tests/programs/cpp/containers/surroundings.cpp).
