# What one access costs from C++

**The problem.** A new user's trial found `p->` 34 times as dear as `*p`, and a search by plain pointers nine times as slow as in local memory. Each `p->` walked a tree three times and read its object
again. Each plain load went into the library, and each local store into two logs. The aims were `p->` at the price of `*p`, and a warm search within twice the local time by `Ptr` and four times by plain pointers.

All figures are `bench/access`, on three cores that also ran three nodes, on a machine with a load of over 100. [The present ones](earlier-figures.md#each-access-from-c) are in the reference.

## Tables of pages

A read-only try lends its pages to the binding, which finds them in an inlined hash table. `p->` cannot hand out such a page, since a stray write would corrupt the process's cache. So it copies the page
once, and the commit compares the two. A writing try keeps a bit for each byte that it has copied.

| ns for each access before that, in three runs taken in turn with the present ones | `*p` | `p->` | plain |
|---|---|---|---|
| read ten times, read-only | 10 to 14 | 258 to 311 | 17 to 22 |
| read once, read-only | 16 to 30 | 472 to 779 | 22 to 38 |
| read ten times, writing | 43 to 55 | 239 to 310 | 50 to 66 |
| read once, writing | 85 to 109 | 837 to 959 | 91 to 110 |
| increase once | 271 to 392 | 744 to 1,137 | 301 to 404 |
| write once | 189 to 234 | 752 to 1,177 | 199 to 227 |

Repeated reads by `*p` or a plain pointer in a writing section came out about a third slower afterwards. They now miss in an empty table first. The client also changed between the two builds, and the
two causes were not told apart.

The old code's search benchmark was stopped after four minutes, so it has no figure.

## The undo log

| a whole search against local time, one run each | `Ptr` | plain, distances kept | plain, distances fresh |
|---|---|---|---|
| tables of pages, and a quick way only for a repeated local store | 2.0 to 2.4 | 3.5 | 4.3 |
| one log by page, with none for the try's own blocks; no comparison after a reader's `p->` | 1.9 | 3.1 | 2.9 |

A short search that fills a fresh vector of distances went from 51 times to 6.7. We had expected the space's loads to be the cost there, and it was the first store to each local word.

## Not done

- **Copying a whole line for `p->` in a writing try.** It would beat `*p` on arrays. But it would fetch the line of a block that the try has only just made, and conflict with its neighbours.
- **A blind write by `p->`.** The operator cannot know that its field will only be assigned, so it reads the object.
- **`p[i].field`.** It needs `p[i]` to be a real reference, which would turn every `p[i] = x` into a read, with its round trips and conflicts.
- **Streams in plain sections.** Their code is in `libstdc++.so`, where the pass cannot reach it.
- **Inlining plain loads in the two passes.** Those calls are the largest part of what is left.

**The price in memory.** A reader's `p->` takes 4 KiB for each page that it touches, for 256 MiB at most. The undo log takes 10 KiB for each older local page that a try writes.
