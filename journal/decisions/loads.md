# Loads: building large data in private

## The problem
In a model's trial as a new user, a road graph took 11 to 35 s to load with plain pointers, against 0.05 s locally. A `Map` took 30 s and 85,000 round trips for its first 100,000 inserts.
Each load had to be cut by its program into sections of 16 MiB, and one that was killed leaked all that it had made.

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

## What each later change gained
All on three cores of a machine at a load of 50 to 170, so small differences mean nothing. None was timed on a quiet machine.

| change | before | after |
|---|---|---|
| A hint in place of the search for an arena, and huge pages: building a million linked objects, three runs | 0.59, 0.60, 0.59 s | 0.60, 0.64, 0.55 s |
| Those, and one buffer for all levels of a map: two million entries in a map of no size, one run | 6.2 s | 5.0 s |
| Plain pointers read new pages directly: roads with a `map` of 264,000 names, 0.4 s locally, one run | 15.7 s | 9.8 s |

The first was a wrong guess: the two functions' share of the profile fell from 22% to 13%, and the time stayed. The last pair also spans other changes to the runtime for plain pointers.
Before it, a comparison of strings called the library for each byte. It still loads them one by one.

A load of 1 GiB took 12.6 s and 1.07 GiB of memory. Twelve loads of 32 MiB beside the running solver each took one try, and so did one that stayed open for 40 s.
Chunks are sent only after the body has ended. To send them meanwhile could save about a quarter of the roads' time, and was not tried.

## Long reads
A try fetched 4 MiB, waited, and copied them out, so the cores idled for half of the time. Now six tries with the same stamp each take 1 MiB in turn.
From C++, first reads of 128 MiB went from 0.18 to 0.38 GB/s to 0.39 to 0.84, and those of 512 MiB from 0.26 to 0.73 to 0.32 to 1.05, in six runs each.
From Python no gain could be told from the noise, and the target of 1 GB/s is still missed. The largest item in the reader's profile is the kernel's clearing of fresh pages.
A read that fits the cache pays that twice, and subscribes each page by a request of its own. To cache a long read only the second time was not tried.

## Why the ported solver is slow
With 400 orders it makes about 3,400 commits, and nearly all change the same three lines. They can only follow each other, at 1 to 3 ms each.
The slow log showed the rest: four threads lose on those lines, so the cache takes them for write-hot, and every try fetches them one by one.

| four threads and three nodes on three busy cores, one run each | seconds | sections | tries | round trips |
|---|---|---|---|---|
| sections in place of the mutex | 17.4 | 5,253 | 8,397 | 76,905 |
| **sections within the process's mutex** | 11.8 | 5,685 | 5,685 | 26,941 |

So the example keeps its mutex. With that and its load, it took 9.8, 14.4 and 10.7 s, in turn with 20.9, 18.0 and 20.6 s before. The library could do the same by itself for threads that keep losing to each other; that was not tried.
