---
status: open
kind: crashes
summary: With tens of thousands of claims out on one exact queue, a claim by a call can get `HF_NO_SPACE` in an empty space.
workaround: Use a sharded queue, or claim in a section.
tests: [`claims-refused-early`](../../testing/cases/cases/claims-refused-early.py)
---
# claims-refused-early: a claim gives up after eight probes (open)

**Found by.** A model, in its check of the library and its client at release 0.4.0.

**How it shows.** With tens of thousands of claims out on one exact queue, a claim by a call can get `HF_NO_SPACE` in an empty space.

**Cause.** `slots::probe` tries eight slots of the last table, and then asks for a table beyond the last.

**Why it is open.** No fix has been tried yet. One to try: probe again with a new token.
