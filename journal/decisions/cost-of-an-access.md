# What one access costs from C++

**The problem.** A model that played a new user found `p->` 34 times as dear as `*p`, and a search by plain pointers nine times as slow as in local memory. Each `p->` walked a tree three times and read its object
again. Each plain load went into the library, and each local store into two logs. The aims were `p->` at the price of `*p`, and a warm search within twice the local time by `Ptr` and four times by plain pointers.

All figures are `bench/access`, on three cores that also ran three nodes, on a machine with a load of over 100. [The present ones](../runs/earlier-figures.md#each-access-from-c) are in the reference.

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

## On a quiet machine

`bench/porting elements search` on 32 quiet cores, three runs each in turn. Three changes lie between the two builds, and each bears on other cells.

- **A writing try's last 256 lines are kept beside its C handle.** A small read had gone through three tables of pages. A line is taken whole only if that adds nothing to the read set. This is the gain in `*p` and plain reads.
- **`p->` writes a small object back directly,** and finds its copy without a call. The first change makes its read cheaper too, and the two were not told apart.
- **Stores to a try's four longest blocks are not logged.** Before, only its whole pages were spared, and a short search's queue fills none. This is the gain in plain searches.

| ns for each access, before and after | `*p` | `p->` | plain |
|---|---|---|---|
| write once | 120 to 182; 134 to 160 | 279 to 373; 202 | 160 to 199; 149 to 158 |
| increase once | 212 to 227; 175 to 196 | 276 to 278; 193 to 234 | 237 to 257; 191 to 274 |
| read once, writing | 67 to 74; 39 to 55 | 81 to 90; 65 to 85 | 76 to 80; 46 to 65 |
| read ten times, writing | 53; 22 to 23 | 14 to 15; 10 to 11 | 59 to 63; 28 to 32 |
| read once, read-only | 8 to 10 in both | 10 to 11; 8 to 13 | 8 to 11 in both |
| read ten times, read-only | 3 to 5 in both | 3 to 5 in both | 3 to 5 in both |

So the first `p->` to an object in a writing try still costs 1.1 to 1.7 times a `*p`. It must read the object and keep two copies, and a blind `*p = x` does neither.

| a search against the local time | `Ptr`, in both builds | the same in a recent section | plain, before and after | the same in a recent section |
|---|---|---|---|---|
| all of New York, 55 ms | 1.4 to 1.9 | 1.3 to 1.8 | 2.4 to 3.3; 2.3 to 2.8 | 2.6 to 3.5; 2.2 to 2.8 |
| a tenth, 4.5 ms | 1.7 to 2.4 | 1.3 to 2.6 | 2.5 to 4.4; 2.7 to 4.0 | 2.3 to 4.2; 2.4 to 3.7 |
| a hundredth, 0.3 ms | 3.6 to 7.9 | 1.9 to 3.2 | 6.8 to 9.2; 6.1 to 7.9 | 4.5 to 7.9; 4.1 to 5.9 |

The ranges overlap, so the third change's gain is at most about a sixth. The shortest search cannot meet the targets in real-time order, since its stamp and one notice alone take 0.2 ms.
In a recent section what is left is each page's first use: a look-up, and for `p->` a copy and a comparison. A plain section also makes a call for each word of a vector that it fills.

## Not done

- **Copying a whole line for `p->` in a writing try.** It would beat `*p` on arrays. But it would fetch the line of a block that the try has only just made, and conflict with its neighbours.
- **A blind write by `p->`.** The operator cannot know that its field will only be assigned, so it reads the object.
- **`p[i].field`.** It needs `p[i]` to be a real reference, which would turn every `p[i] = x` into a read, with its round trips and conflicts.
- **Inlining plain loads in the two passes.** Those calls are the largest part of what is left.

**The price in memory.** A reader's `p->` takes 4 KiB for each page that it touches, for 256 MiB at most. The undo log takes 10 KiB for each older local page that a try writes.

## After the fixes of 0.3.0

`bench/porting elements search` on 32 quiet cores, three runs each in turn, of 0.2.0 and `1c2b8f45`. An access through a `Ptr` now [finds its fiber's section](../bugs/using-across-await.md), and a read-only `->` [keeps one address](../bugs/read-only-whole-apart.md). Their shares were not told apart.

| ns for each access, before and after | `*p` | `p->` | plain |
|---|---|---|---|
| write once | 129 to 172; 136 to 144 | 189 to 282; 218 to 235 | 140 to 206; 142 to 194 |
| increase once | 157 to 162; 166 to 184 | 180 to 239; 208 to 235 | 184 to 239; 194 to 235 |
| read once, writing | 37 to 43; 41 to 49 | 58 to 70; 70 to 92 | 46 to 51; 40 to 49 |
| read ten times, writing | 23 to 31; 26 to 33 | 10 to 14; 14 to 15 | 30 to 51; 28 to 30 |
| read once, read-only | 7 to 9; 11 to 14 | 10 to 13; 16 to 17 | 8 to 13; 9 to 12 |
| read ten times, read-only | 2.8 to 3.4; 6.5 to 10.5 | 2.7 to 3.1; 8.4 to 12 | 3.1 to 3.9; 3.1 to 5.4 |

| a search against the local time, before and after | `Ptr` | plain |
|---|---|---|
| all of New York | 1.45 to 1.84; 2.44 to 2.53 | 2.28 to 2.61; 2.21 to 2.64 |
| a tenth | 1.8 to 2.3; 3.0 to 4.3 | 2.7 to 4.4; 2.6 to 4.0 |
| a hundredth | 4.2 to 7.1; 4.3 to 9.5 | 7.8 to 8.9; 5.2 to 8.0 |

So a search by `Ptr` is no longer quicker than one by plain pointers.
