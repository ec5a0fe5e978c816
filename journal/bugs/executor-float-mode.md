---
status: fixed
---
# executor-float-mode: a call rounded as its executor did

**How it showed.** A thread that rounded upward, or flushed tiny numbers to zero, got its own answer from a call while the line was quiet, and another once it was busy. So did an ordinary thread, if the executor had inherited
such a mode or an earlier run had left it in one.

**Found by.** A model that worked on the C++ bindings, by reading. It was then staged with real nodes.

**Cause.** The floating-point mode belongs to a thread, and only a call's input travels.

**Fix.** The mode of the thread that defines a procedure counts in its id. A caller in another mode runs the call itself, and an executor in another mode declines it.
So programs that all start in one unusual mode, as with `-ffast-math`, still share an executor.

**Test.** `calls::floats::` in `crates/holdfast/tests/sections`, on x86-64. The code for other processors has not been built.

**Cost.** A call reads the control registers once in its caller and once in an executor; that was not measured. Calls of a thread that has changed its mode since the definition do not gather in an executor.
Nor do any, while an executor lasts that a procedure has left in another mode.
