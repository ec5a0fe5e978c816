# Giving back the pages of small blocks

**The problem.** A free of under a page changed only the heap's books. After 54 MiB of such blocks were freed, [no large block fitted](../bugs/small-frees-stay-full.md), with nothing allocated.
No free can tell that it is a page's last: that takes reading the entries of all its neighbours, and two last frees would each see the other's block.

## Options
Only the last was built. The others were weighed on paper.

| option | why not |
|---|---|
| The free that empties its cell reads the page's other entries | Allocations spread over a page's cells in order not to conflict. Two frees at once leave the page for good. |
| A free writes zeros, and a home drops any page that is all zero | Nothing live could be lost. But each free writes more, an executor has to fetch those lines, and a section could free only 60 MiB of small blocks where it frees 480. A live page of zeros would lose its room, so overwrites could be refused. |
| Programs sweep, by hints in the counts' high bits | A program that frees all and exits leaves the cluster full. Every free of a dense heap would send a sweeper to its run. |
| A replica drops the page as it applies the free | A leader enacts decisions ahead of the log, so replicas would differ on whether a neighbour's allocation came first. |
| **Replicas note the page, and the leader zeroes it in a try of its own** | Programs do nothing new, so calls and release 0.3.0 gain too. Locks, caches, old versions, cold pages and followers take it for any other try. |

## What makes a page dead
Zero entries are not enough: a large block has none, and only a mark says that it covers the run. After a slot's move that mark may be at another home, which is then asked, at level 3.
The notes of a moved slot stay with its former home until the new one has settled them. At first they were handed over once, and 2 of 192 churned clusters kept a page; none of 384 has since.
A restore writes data before books, so nothing is reclaimed during one.

A note has the time of its free, and a page that was written later stays. At first that time was read off the page of entries. But the leader zeroes that page too, and followers keep notes that it has dropped.
So [a write by hand within a second of the free was lost](../runs/checks-0.4-memory.md), at once or at any later failover. Dropping a note at each write to its page would cost every write a look-up.

A start could find dead pages by itself, since it reads them all. But it cannot tell a freed block from data that a program has placed by hand. So checkpoints carry the notes, and
[what an earlier release has left](../bugs/old-leftovers-stay.md) stays.

## Cost
Each write to the books compares up to 512 bytes with zero, and nearly always stops at the first. A page is left alone until it has been empty for half a second, so a queue that keeps filling and emptying it meets no try of the leader's.

## How it is checked
`reclaim.rs`, in the simulator's suite, churns real books through kills, power losses, moves and evictions. Every live block is read after each step, and in the end no page may be left.
[The model](../../testing/model/src/reclaim.rs) came afterwards. It races one page with allocations, a load and writes by hand, and fails without any one of its five rules.
