---
status: limit
kind: earlier-data
summary: Pages whose small blocks were all freed under release 0.3.0 or earlier keep their room. Nothing tells them from data that a program has placed by hand.
workaround: Allocate and free there again. One block over the range frees it all.
tests: [`a_page_that_an_earlier_release_has_emptied_goes_too`](../../testing/sim/tests/suite/reclaim.rs)
---
# old-leftovers-stay: what earlier releases freed is not reclaimed

A home [reclaims](../decisions/reclaiming.md) only the pages in which it has seen a free. To take any page without entries would lose data that a program has placed by hand, which the heap's books do not know of.
Small blocks reuse such pages, and they go with the next last free.
