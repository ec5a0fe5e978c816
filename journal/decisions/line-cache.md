# A cache of lines for writing tries

**The problem.** `trees` waited for 230 round trips a section. [The design](../../crates/core/client/clients.md#the-cache-of-lines) is in the documents. The runs are in
[linked.csv](../../bench/results/linked.csv) and [box.csv](../../bench/results/box.csv), in the sittings that begin with `line-cache`.

**The result,** on a quiet BOX, three runs each in turn, after 8 s of warming:

| | before | after |
|---|---|---|
| `trees`, 256 threads in two processes, against `ade43b5` | 1,098 to 1,226/s, 230 waits | 13,632 to 13,855/s, 5.7 to 5.9 round trips |
| its CPU for a section | 12.2 ms | 1.2 ms |
| `trees` of 20,000 entries in eight processes, against `b553088` | 59 to 68/s | 636 to 1,230/s |
| `queues` as plain sections, 64 MiB | 1,027 to 1,169/s, 25 round trips | 1,110 to 1,267/s, 14 round trips |
| `rewrite` | 58,300 to 62,900/s | 61,500 and 64,200/s, and 48,300 in a run whose CPUs waited 53 s for their host |

The goal of 5 round trips is missed. One is the commit, and nearly all the rest are misses: the trees and their books come to 290 MB, in a cache of 268. With 250,000 entries a tree they fit.
Nothing was run between machines.

## Weighed on paper
- *Pages or lines.* Nodes lie in random order, so every page is equally warm, and a page cache that is too small misses at every level. Lines keep the upper levels.
- *Pushing notices.* A home would need to know who is alive, and would send to idle processes. A try that reads a home's lines sends that home a prepare anyway, so asking costs few packets.
- *Waiting for a notice.* It would take the same round trip as reading the line, and another if the line had changed. So a try reads, and the notice comes alongside.
- *A time for each line* costs an eighth of the cache. One for each page would make a try move up whenever any line of a page had just changed. Lines share a time once the notices have passed it.
- *The home follows pointers.* A node of a search tree has three, and the neighbours that it would send are on other homes eleven times in twelve. Not built.
- *Finding patches in the background.* Scouting came to 0.01 round trips a section. Not built.

## Built both ways
On a machine with a load of 60 to 110, once each, so only round trips mean anything.

| `trees` | design | round trips |
|---|---|---|
| 250,000 entries, after 2 s | the page on its second miss | 4.8 |
| | neighbours only | 25.3 |
| | neither | 25.8 |
| 100,000 entries in a cache of 8 MiB | neighbours | 35.3 |
| | none | 37.4 |
| 20,000 entries, eight processes | fetch again the changed lines that were wanted | 20.0 |
| | fetch again all that changed | 34.9 |
| | none but on a miss in the page | 31.8 |
| | none at all | 38.1 |
| | as the first, but own commits are not kept | 33.4 |

The last five are weak evidence. Sections there take two tries or more, most round trips are those of retries with claims, and the first row ran under the least load.
On a quiet machine that row's design alone ranged from 17 to 27.

## Wrong guesses
- **One lock for each home would do.** Threads slept 4.5 times a section on those locks. With 1,024 shards, it is 0.3.
- **`rewrite` never touches the cache, since it only prefetches.** It was 16% slower. A prefetched line that changes is read again by itself; that read subscribed, and the commit then kept all that it wrote.
  Such reads now bypass the cache, and so does an opening prefetch.
- **It is enough that a home refuses to subscribe a contended line.** The writer's own commit put it in the cache, the next try skipped its turn, and one counter took 1.2 tries a section.
  A refusal now counts as a loss, and it is 1.0 again.
- **Whole pages of the heap's books are as good as any.** They pushed out data that is read a hundred times as often. They come only while the cache is under half full.

## Checks
Ten planted bugs have a staged test each, and the first 16 wide seeds catch them all. The model in `testing/model/src/lines.rs` needs each of its thirteen rules. It leaves out the shards' locks, and lines that are
taken from a reader's page; the simulator has the second, and only a threaded unit test and real runs have the first.

## Left open
- A full cache of 256 MiB adds about 355 MiB to the process. A page's lines are one allocation, which is replaced as it grows and shrinks.
- A lone thread's allocation waits for one round trip unless the section has already heard from that home, since it takes no chance on a stale line. A free waits if the block's entries are not cached: 0.16 a section in `trees`.
- `holdfast chaos --seed 2301`, on a machine with a load of 60 to 100, kept every promise but P6: 125 sections were too slow, the slowest with 4.6 s. The three that the report names were calls.
  It is not known whether the cache has a part in that. An earlier run of that seed was stopped from outside after 200 s, and was not checked.
