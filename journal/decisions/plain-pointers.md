# Plain C++ pointers

This is the first attempt. It gave wrong answers, and [a pass of our own](compiler-pass.md) has replaced it.

**The problem.** A solver's authors have structs, raw pointers and ordinary functions. A section must see every load and
store, per thread, and must be able to start again.

## Options

| way | verdict |
|---|---|
| Page faults | Not built. Protection is per process, and the starting design had measured 23,000 touches a second. |
| A smart pointer | Built, as `holdfast::Ptr`, for any compiler. Every struct and every signature has to change. |
| GCC's `-fgnu-tm`, with our own runtime in place of libitm | Built. `examples/queue` ports by changing its locks and its `new`. |

The runtime (`bindings/cpp/plain`) is C++ over the public C interface rather than part of `libholdfast.so`. It needs the C++
exception ABI, and a C program should not have `_ITM_*` symbols put in its way. It needed one new call, `hf_finish`, which
is one turn of `hf_run`: a block is not a function that we could call again.

## Decisions

**Shared or local is one subtraction,** since the space has fixed addresses. They are mapped with no access, so a touch that
bypasses a section faults, and the handler says so.

**Plain `new` stays local.** Making it shared would port more code unchanged, but libstdc++ allocates an exception's message
with it, and GCC may leave out the calls for stores to memory that it knows to be fresh from the heap (weighed on paper).
`delete` can go by the address, so only `new` changes.

**A load cannot throw,** because the compiler assumes that it does not. The only way out of a failed block is the jump that a
cancel makes, and GCC emits a landing for that only if the block contains a cancel. So `atomically` has a cancel that never
runs, and throws after the jump. A bare block has no landing: it waits out `HF_UNAVAILABLE` and `HF_UNKNOWN`, and stops the
program on the rest.

**An exception drops the section's writes.** GCC's own rule is to commit, which is the wrong default for failure atomicity.
Local memory is left as it is, because the exception object was built by logged stores and undoing them would destroy it.

**An inner cancel** needs part of a try undone, which sections cannot do. Inside a block that may be cancelled, the runtime
reads before it writes and puts the old bytes back itself, and holds frees until the commit. Other blocks pay nothing.

## What the tests found in GCC 12

The guess was that the compiler's half was sound, since a linked queue had run on it. One test program at `-O0` to `-O3`
found four faults. None involves our runtime; each shows in a few lines of source.

| fault | what we do |
|---|---|
| A `__transaction_cancel` in a template is silently dropped. The first `atomically` was a template, so its failures jumped back into the block. | The outer block is now an ordinary function, which reaches the body through a pointer. |
| The code that restores local aggregates after a restart overwrites, at `-O0`, the register that says which way to go, so a cancelled block ran on. | We never order the restore. Numbers and pointers are right without it at every level; a local struct around a bare block was not at `-O0` and `-Og`. Documented; `atomically` is not affected. |
| Bit-fields are loaded and stored as whole bytes, with no shift or mask. | Cannot be seen from the runtime. Documented. |
| A handler inside a block that names a type crashes the compiler. | Documented; `catch (...)` works. |

Restoring the whole enclosing stack frame would have hidden the second fault. It was turned down on paper: the frame may
hold a mutex that another thread has changed.

**A wrong guess.** One experiment seemed to show that plain numbers were not restored at `-O2`. The block had only read,
so it had rightly committed before the interfering write, and never restarted.
