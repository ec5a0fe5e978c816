---
status: fixed
---
# plain-call-extern-const: a `plain::call` read its executor's memory in four ways

**How it showed.** Two workers each set an `extern const long worker_id` as they started. 3,981 of the second's 4,000 calls were credited to the first, and all returned normally.

**Found by.** A model that tested the client libraries, on real processes. The same tester found the copy and the name, and a reading of the runtime the function pointer.

**Cause.** An executor sends a call back to its caller before it reads the process's memory. These reads went unchecked:

- A load of a `const` variable, which the pass left alone. One that another file defines may be set at run time.
- A copy from local memory straight into the space, as in `shared->settings = settings` or `memcpy`.
- The name given to `plain::root` or `plain::set_root`.
- A function such as `strcasecmp` that was called through a pointer, once any section had called it by name. It had then been listed as its own twin.

**Fix.** The pass leaves a load alone only if this very file defines the constant. The runtime checks the rest by their addresses, so true constants still travel. It also checks the source of every copy, and names.
Functions that only read have a list of their own. The pass now also declares the reads of a global register variable, and of any intrinsic that reads through a pointer; no test shows these two.

**Test.** `nor_does_one_by_a_constant_a_copy_a_name_or_a_function_pointer`, with a case for each way.

**Cost.** In a section, a load of a constant from another file, or of an `inline` one, is now a call. Calls that read in these ways run in their callers.
