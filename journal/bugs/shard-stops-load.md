---
status: fixed
---
# shard-stops-load: a load that looked into a new shard never committed

Found by a model testing the clients. A load peeked into a never-used shard of a queue of 4,096, and allocated. It lost every try, with no rival. Ordinary sections there lost to any large allocation nearby.

**Cause.** The [check for a destroyed queue](freed-memory-is-read.md) starts from the shard's address, in the middle of the queue's block, and read the marks on the way back to its start. A load's own arenas change those lines.

**Fix.** It peeks at the marks, and reads only the start that they show, as `->` does in a load. Peeks are not cached, so a process remembers the last 64 such blocks. A wrong hint falls back on the exact search.

**Cost.** None known.

**Test.** `the_user_of_a_new_shard_loses_to_no_allocation`.
