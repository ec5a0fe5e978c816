---
status: fixed
---
# lookup-runs-initialisers: each lookup of a struct created a queue

**Found by.** A model that used 0.4.0 from its documents alone.

**How it showed.** A `Map`'s value had the guides' `Queue<long> jobs = jobs.create();`. A hundred `get`s left 100 KiB allocated for good. In a read-only section they threw, and `call_pop` ended the program.

**Cause.** C++'s `get`, `remove`, `pop`, `peek`, `claim`, their calls and every listing made their buffer as a `T`, which runs its fields' default values.

**Fix.** They use raw room for a `T`, as `Section::load` does. So the type needs no default constructor either. Rust and Python have no such values.

**Test.** `a_lookup_runs_no_default_value_of_a_field`, in [collections.cpp](../../crates/ffi/tests/programs/cpp/containers/collections.cpp).

**What the fix broke.** A model that tested it found that a `Map` with a C array as its key no longer compiled, nor did `Array::get` and `entries` of a type that only moves. The decoding now has a deduced type, and moves. The test is in [odd_types.cpp](../../crates/ffi/tests/programs/cpp/containers/odd_types.cpp).
