---
status: fixed
---
# destroyed-map-reads-empty: a destroyed collection passed for a live one

Found by a model testing the connectors. A destroyed map read as empty, and took inserts into freed memory. A destroyed small queue still gave its entries.

**Cause.** A handle is all that an operation needs, zeros are an empty collection, and freed pages are zero. A freed block of under a page keeps its bytes.

**First fix.** An operation that finds a bucket or a front all zero asks the heap whether the collection's block is live. That is one line, which only freeing the block changes. A small queue gets impossible counts before it is freed.
A small array gets zeros, and a read of an array that finds only zeros asks likewise. Writes, and C's `hf_array_locate`, see no bytes, so they ask once in each try.
That question is dropped once its home has been [out of reach for a second](failover-admits-destroyed-array.md), or the elements at the other homes would wait for it (`an_arrays_other_elements_are_used_while_its_first_home_is_lost`).
Nor does `hf_array_locate` ask once the try is over. At first it did, and a model reading the change found it refused after a commit (`an_element_is_located_after_the_commit`).

| other option | why not |
|---|---|
| Mark every bucket at `create` | A large, sparse map would cost its whole size at once, and existing maps have no marks. |
| Mark the buckets after the free | The homes would keep the freed pages. |

**Cost.** One more line to read, perhaps at another home, for a bucket or a shard that has never had an entry, and for an array. A small array shares that line with its neighbours in the heap, so their allocation is a conflict.
That is [a round trip for each array](many-arrays-crawl.md) whose line is not cached, in a read-only try and for a writing one's first eight.

**What stayed.** Once the memory is allocated again, the handle is like any pointer to a freed block (freed-memory-is-read).
With the handles that programs have stored, no check can see that: destroy an array and create one of the same size, and the two handles have the same 32 bytes. The test shows it.
New handles would need a serial number, to be compared with one in the block. Every operation of every section would then read one line at one home, which is what handles exist to avoid.

**Tried.** A prototype for arrays kept a random number in the handle's unused key size, and in a word after the elements. It refused the test's stale handle. But each array then cost a round trip, in writing and in read-only sections: over 200 for 200 arrays, where the tests allow 20.
From the code, every element would also need that word's home, and 0.2.0 would refuse each new array for its key size. A new layout number would do likewise, so no rolling upgrade could share new arrays. It was not kept.
Nor can any such number help the handles that are stored already, or a pointer to an element, which is only an address.

**Fix.** [Serials](../decisions/serials.md), from level 3 on. No check is dropped for a lost home any more. That leaves [a pointer to an element](freed-pointer.md), and [an old handle whose memory was taken again before the upgrade](old-handle-reused-early.md).

**Tests.** `so_is_one_whose_memory_has_been_allocated_again`, `a_destroyed_array_is_refused`, `a_destroyed_map_or_queue_is_refused_and_does_not_pass_for_empty`, `show_says_that_a_collection_was_destroyed` and `test_a_destroyed_collection_is_refused`.
