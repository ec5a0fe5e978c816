---
status: fixed
---
# claims-refused-early: a claim gave up after eight probes

**How it showed.** With 69,000 to 85,000 claims out on one exact queue, a claim by a call got `HF_NO_SPACE` in a nearly empty space.

**Found by.** A model, in its check of the library and its client at release 0.4.0.

**Cause.** A call tries eight slots of the last table, and then asked for a table beyond the last. A section's claim could do the same, more rarely.

**Fix.** With no table left to add, the call becomes a section, and a section looks at every slot. So only the 349,524th claim of a shard is refused.

**Test.** [`claims-refused-early`](../../testing/cases/cases/claims-refused-early.py).

**Cost.** With 100,000 claims out, about one call in 2,000 runs as a section.
