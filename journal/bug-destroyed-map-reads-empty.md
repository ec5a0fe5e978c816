# destroyed-map-reads-empty: a destroyed collection passed for a live one

Found by a model testing the connectors. A destroyed map read as empty, and took inserts into freed memory. A destroyed small queue still gave its entries.

**Cause.** A handle is all that an operation needs, zeros are an empty collection, and freed pages are zero. A freed block of under a page keeps its bytes.

**Fix.** An operation that finds a bucket or a front all zero asks the heap whether the collection's block is live. That is one line, which only freeing the block changes. A small queue gets impossible counts before it is freed.
Python and `show` ask for arrays too.

| other option | why not |
|---|---|
| Mark every bucket at `create` | A large, sparse map would cost its whole size at once, and existing maps have no marks. |
| Mark the buckets after the free | The homes would keep the freed pages. |

**Cost.** One more line to read, perhaps at another home, for a bucket or a shard that has never had an entry.

**What stays.** Once the memory is allocated again, the handle is like any pointer to a freed block. So is a destroyed `Array` in Rust, C and C++, whose elements are reached by address.

**Tests.** `a_destroyed_map_or_queue_is_refused_and_does_not_pass_for_empty`, `show_says_that_a_collection_was_destroyed` and `test_a_destroyed_collection_is_refused`.
