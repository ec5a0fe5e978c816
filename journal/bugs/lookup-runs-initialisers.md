---
status: open
kind: crashes
summary: Looking up a C++ struct whose field makes a collection by default, as `jobs = jobs.create()` does, leaks that collection. In a read-only section it fails, and in a call it ends the program.
workaround: Make the collection in a function, and not in a default value.
tests: [`lookup-runs-initialisers`](../../testing/cases/cases/lookup-runs-initialisers.py)
---
# lookup-runs-initialisers: a C++ lookup runs its value's default initialisers (open)

**Found by.** A model, in its check of Holdfast as a solver team would use it at release 0.4.0.

**How it shows.** Looking up a C++ struct whose field makes a collection by default, as `jobs = jobs.create()` does, leaks that collection. In a read-only section it fails, and in a call it ends the program.

**Cause.** `MapBase::call` declares a value of the type as its buffer.

**Why it is open.** No fix has been tried yet. One to try: use raw room, as `Section::load` does.
