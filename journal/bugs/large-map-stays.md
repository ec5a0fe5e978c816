---
status: open
kind: crashes
summary: A map whose small blocks take over 480 MiB cannot be destroyed.
workaround: Remove its entries in several sections first.
tests: [`large-map-stays`](../../testing/cases/cases/large-map-stays.py)
---
# large-map-stays: `destroy` is one try (open)

**Found by.** A model, in its check of the library and its client at release 0.4.0.

**How it shows.** A map whose small blocks take over 480 MiB cannot be destroyed.

**Cause.** Each free clears two bytes of the books for every 16, and those count against the 60 MiB of a try.

**Why it is open.** No fix has been tried yet. One to try: have `destroy` spoil the root, and leave the rest to the sweeper.
