# String keys, cursors, and taking a job out of a queue

## The problem
In a trial port, 32 threads made 249 inserts a second into a `std::unordered_map` in the space, and 4,537 into a `Map`. But sections with plain pointers could not use a `Map` or a `Queue`.
A map had no string keys and could only be read whole, and a cancelled job had to stay in its queue. Collections that are stored already must stay as they are. All options here were weighed on paper.

## String keys
| option | round trips for a long key | why not |
|---|---|---|
| pad each key to the longest | 1 | a bucket of 8 KiB for keys of 1,024 bytes |
| entries of varying length | 1 | a second kind of block, and a bucket that one key overflows |
| a 64-bit hash, and the text in a block | 2 | chosen keys with one hash would split a bucket for ever |
| **30 bytes of the text, or of its SHA-256** | 1 | |

With the last, buckets, splits and salts are the same code as before. Such a map has a new kind in its handle, so the layout's version stays 2, and an older library refuses it.
The price is 40 bytes a key, and a block for each one beyond 30 bytes.

## The cursor
Each further table has its own salt, so keys have no order by hash that a cursor could resume from. A bucket's address would not do either, since nothing leads from a bucket to the next.
The cursor is the way to a bucket instead: its number in each table. A split only refines that order, so a scan in many sections sees each lasting key once.
Removal reorders a bucket, so a scan takes whole buckets, and may return a few more entries than were asked for. Whoever makes maps [give their tables back](../bugs/map-keeps-its-tables.md) must keep this promise.

## Removal from a queue
| an entry is named by | costs |
|---|---|
| a ticket that `push` returns | 8 more bytes in each entry, and so a new layout |
| its value, through an index | a map's bucket in every push's and pop's commit |
| **its priority and its value** | nothing until something is removed |

The B+ tree already leads to a priority. Equal priorities may fill many leaves, which are fetched together and searched in order. A sharded queue has to search its shards, since a push picks one at random.
Picking by a hash of the entry would spare that, but stored queues were not filled that way.

## Plain sections
A second implementation in C++ would have been instrumented like any code, but two implementations drift. So the runtime lends its section to the library for one operation, which works on copies in the body's frames.

- The pass checks pointers only when they are stored in the space. A value is therefore first copied to a place on the stack that the runtime watches, and gets the same check by its type.
  Searching its bytes for addresses would [refuse right programs](../bugs/local-pointers-in-space.md).
- The runtime reverses an inner section's writes itself, and does not see the library's. So an exception that leaves an inner section after a change to a collection fails the whole section.
