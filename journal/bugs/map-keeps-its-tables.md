---
status: fixed
---
# map-keeps-its-tables: a map never shrank

**How it showed.** A map that had 2,000 entries and had none still had 80 blocks, where a new one has 1.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row O12.

**Cause.** A bucket that overflows moves its entries to a table of its own, and nothing freed that.

**Fix.** A removal that empties a bucket looks at the others of its table, up to the first that is not empty. If there is none it frees the table, and goes on with the one above.

That alone would break a scan's promise that no key comes twice. Its cursor may lie within the freed table, and the next table there had another salt and address, and so another order.
So all tables behind one first bucket now hash by its salt and their depth, and a scan leaves out the keys that would lie before its cursor. That is version 3 of a map's handle.
Release 0.2.0 refuses it, so a map gets it only at level 2. Older maps keep their tables: their hash is fixed, and so are the copies of their handles.

**Cost.** Such a removal takes one more round trip, and conflicts with changes to the buckets that it looks at. A map within its expected size has few such tables.

**Tests.** `a_map_that_is_emptied_gives_its_tables_back`, and `a_scan_gives_no_key_twice_while_tables_are_freed_and_made_again`.
