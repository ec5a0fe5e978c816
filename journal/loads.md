# Loads: building large data in private

## The problem
A new user's road graph took 11 to 35 s to load with plain pointers, against 0.05 s locally. A `Map` took 30 s and 85,000 round trips for its first 100,000 inserts.
Each load had to be cut by hand into sections of 16 MiB, and one that was killed leaked all that it had made.

## Options
| | verdict |
|---|---|
| A loader object with methods of its own, such as `load.map(pairs)` | Not built. Pointers, containers, collections and typed roots would each need a second form, in four languages. |
| **A kind of section whose allocations are private** | Chosen. All of those go through a section's read, write, alloc and free, so they work unchanged. C needed one flag. |
| Write to free memory, and allocate it only at the publication | Not built. It needs no record, but a late chunk would overwrite whoever allocated there meanwhile. |
| Let every section become a load once it has allocated much | Not built. Its first, ordinary allocations read the marks that its own reservations then change, so it would lose to itself. It would have to start again. |
| Enter each block in the books in the publishing try | Not built. The entries are an eighth of the data, so a load would end at 128 MiB. Hidden below the arena's marks, they travel with the chunks. |

The same self-conflict is why a load may not list the heap's blocks, and why a retry opens its record before its body reads anything.

## Who cleans up
The heap has no process, and the nodes do not understand it. To sweep only at the next load leaves the memory taken for good if the loader is restarted within the 3 s before its fence.
A heartbeat in the record needs a thread anyway, and a clock. So each program has a thread that watches the view, which it gets already, and peeks at one home after an epoch has ended.
At first that thread's section counted toward its lane's load, and a test with one section to a lane saw a second lane start.

## Why the ported solver is slow
With 400 orders it makes about 3,400 commits, and nearly all change the same three lines. They can only follow each other, at 1 to 3 ms each.
The slow log showed the rest: four threads lose on those lines, so the cache takes them for write-hot, and every try fetches them one by one.

| four threads and three nodes on three busy cores, one run each | seconds | sections | tries | round trips |
|---|---|---|---|---|
| sections in place of the mutex | 17.4 | 5,253 | 8,397 | 76,905 |
| **sections within the process's mutex** | 11.8 | 5,685 | 5,685 | 26,941 |

So the example keeps its mutex. The library could do the same by itself for threads that keep losing to each other; that was not tried.
