---
status: open
kind: crashes
summary: A call that crashes its procedure can kill three executors in place of two, if its timeout ends between two deaths.
workaround: Keep the default timeout.
tests: [`timeout-forgets-crashes`](../../testing/cases/cases/timeout-forgets-crashes.py)
---
# timeout-forgets-crashes: a call that is sent again forgets its victims (open)

**Found by.** A model, in its check of the library and its client at release 0.4.0.

**How it shows.** A call that crashes its procedure can kill three executors in place of two, if its timeout ends between two deaths.

**Cause.** `Space::call` sends the call again after a timeout, and each sending counts from zero.

**Why it is open.** No fix has been tried yet. One to try: carry the count into the second sending.
