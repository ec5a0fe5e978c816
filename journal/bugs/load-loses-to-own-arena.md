---
status: open
kind: crashes
summary: A load that asks `hf_block_at` about free memory, and then allocates, retries for ever.
workaround: Ask in an ordinary section.
tests: [`load-loses-to-own-arena`](../../testing/cases/cases/load-loses-to-own-arena.py)
---
# load-loses-to-own-arena: a load reads the marks that it then changes (open)

**Found by.** A model, in its check of the library and its client at release 0.4.0.

**How it shows.** A load that asks `hf_block_at` about free memory, and then allocates, retries for ever.

**Cause.** `block_around` reads the heap's marks, and the load's own reservation changes them.

**Why it is open.** No fix has been tried yet. One to try: refuse that read in a load.
