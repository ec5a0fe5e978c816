# The home follows pointers

## The problem
A call of `queues` that ran in its caller waited for 13 or 14 round trips, and ten of those walked along one heap's entries, all on one home. The line cache cannot help there: a quiet queue is touched by a different
process each time. Nor can fetching neighbours, since entries move between queues and soon lie all over their home. Those slow sections then kept heads locked for 300 ms, so a queue fell behind at five calls a second,
without ever counting as busy.

[The line cache](line-cache.md) had weighed this for search trees and dropped it, because their nodes lie on different homes. That was right for trees, and we wrongly took it for the general case.

## Options
| option | verdict |
|---|---|
| The reader names the word that it is following. | Not built. It knows that only after two misses, and with plain pointers it does not know where an object starts. |
| All pointers, breadth first | Not built. A pop walks along eight siblings, which lie eight levels deep: most of the heap's 128 entries would have to be sent. |
| **All pointers for three levels, and then only the same word again** | Kept. It needs no hint, and a pop's entries come with the head. |
| Send the executor the lines themselves, as to a try | Not built. A release that crosses such a line would leave the executor with a copy that its home no longer watches. It gets only their addresses, at the cost of one more round trip. |

The lines come in the read's own answer, and not through the cache. They are wanted at once and once only, and a subscription would cost the home a notice later. They take no turn and no claim, so the home sends only
lines that nobody is using. A section that has lost twice does without them, which keeps the argument that the oldest wins.

## Results
| `queues --calls` on RACK | round trips a section | of a call that runs in its caller | median |
|---|---|---|---|
| before | 8.7 | 13.4 | 81 ms |
| after | 4.0 | 5.8 | 56 ms |

What is left is the head with its entries, the heap's books, the shipment, the truck and the commit. The two runs were on different draws of machines.

The same answer now carries two older guesses: the books' entries for a block that may be freed, and the rest of a page that a try walks through. The second had been part of the read itself, which made it wait for
every line of the page ([executor](executor.md#the-calls-of-12-s)).
