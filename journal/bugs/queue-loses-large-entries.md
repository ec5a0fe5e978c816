---
status: fixed
---
# queue-loses-large-entries: a queue with values of about 1 KiB dropped confirmed pushes

**How it showed.** One thread pushed 2,000 values of 1,024 bytes, with no fault, and `pop` found the queue empty after 976. It took values of 1,013 bytes or more, and about 1,030 entries in one shard. Only 0.4.0 had the bug.

**Found by.** A model, which ran random operations on 0.4.0's collections against a local copy.

**Cause.** The serial took three of the four bytes that had counted a block's entries, and `Block::store` cast the count to one byte. Such values need blocks of 8 KiB, in which an index has room for 511 links. At the 256th the root's count was 0, and all its leaves were cut off.

**Fix.** A block overflows at its 256th entry, and the conversion is checked. Programs of 0.4.0 can read the result.

Below a root, 0.4.0 wrapped the count too, but then refused the empty block and never wrote it again. So that block is now read with its 256 links. A wrapped root cannot be mended in that way: it looks like one that pops have emptied, and later pushes have overwritten its links.
Its leaves are still allocated, and the changelog says how to find them.

| other option | why not |
|---|---|
| A ninth bit for the count, from the height | Programs of 0.4.0 would misread every such block, and it takes a new layout. |
| Keep such a root two levels high, so that a program of 0.4.0 fails where it would lose entries | That program lowers the root again when it pops. |

**The same mistake elsewhere.** Every narrowing cast in the library and the client was read. A map's bucket has at most 240 entries, an ordered map's 63, and an index block of 4 KiB 255. The only other that could overflow is [wide-prefetch-wraps](wide-prefetch-wraps.md).

**Tests.** [The sweep of sizes](../../testing/stored/tests/sizes/main.rs): `new_collections_agree_with_a_model_at_every_bound`, and two on what 0.4.0 wrote.

**Cost.** Such a queue's index gains its second level at 256 leaves, where 0.3.0's did at 512. A program of 0.4.0 that pushes to it can still lose entries, until it is rebuilt or the cluster is at level 4.
