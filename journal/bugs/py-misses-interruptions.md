---
status: open
kind: crashes
summary: Python takes some finalizers and signal handlers for a part of the body that they interrupt. Their sections are refused, and a retry can drop their exceptions.
workaround: Write `def __del__`, and keep a handler's arguments as they are.
tests: [`py-misses-interruptions`](../../testing/cases/cases/py-misses-interruptions.py)
---
# py-misses-interruptions: some finalizers and handlers are not recognised (open)

**Found by.** A model, in its check of C++ and Python at release 0.4.0.

**How it shows.** Python takes some finalizers and signal handlers for a part of the body that they interrupt. Their sections are refused, and a retry can drop their exceptions.

**Cause.** They are recognised by a function's name, and by its arguments as they are now.

**Why it is open.** No fix has been tried yet. One to try: ask the collector whether it runs, and know a handler by its code.
