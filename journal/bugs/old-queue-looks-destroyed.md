---
status: fixed
---
# old-queue-looks-destroyed: 0.4.0 refused a long queue of large values that an earlier release had written

**How it showed.** Of 2,000 entries of 1,024 bytes from 0.3.0, three popped. Then the queue "was destroyed, or written over". Nothing was overwritten.

**Found by.** A model, which looked for the mistake of [queue-loses-large-entries](queue-loses-large-entries.md) in older data. The stored samples had only values of 8 bytes.

**Cause.** From 256 links on, the second byte of the old count is 1. Release 0.4.0 read that byte as part of a serial.

**Fix.** No serial is 1, so such a header is read as the long count that it is. A pop stores it in the same form, since a removal must work in a full space, and the next new link splits it.
A root that has a serial cannot hold a long count, so it takes over its only child's links once those are 255 or fewer.

**Tests.** `collections_1_agree_with_a_model_at_every_size`, and the same for 2 and 3, in [the sweep of sizes](../../testing/stored/tests/sizes/main.rs). Each earlier release wrote its sample.

**Cost.** None.
