# A cache of spans

**The problem.** A search of the New York graph makes hundreds of thousands of small reads over 2,200 pages, while 3,000
edges a second change. It must run within three times local memory, and see one state.

**Every cached version carries its span,** so the cache cannot be wrong, only out of date. A notice raises one time for the
whole home instead of touching each page. Notices and pages may reach the cache in any order, from several lanes; a short
tail of the feed settles whether a late page is still subscribed. A randomised test delivers them shuffled.

These were weighed on paper:

- *The warm path.* A lock or a reference count for each read would bounce between cores. A try takes the home's lock once
  for each page and then keeps the page in a table of its own: a read is a bounds check, one hash and a copy.
- *One read for each page.* A home subscribes all of a read's pages or none. Under 3,000 changes a second, some page of a
  large read has nearly always changed since the stamp, so none would ever be subscribed.
- *Three versions of a page.* With one, a reader with a newer stamp would push out what older readers still need.
- *Refreshing.* Fetching each changed page when it is missed is a round trip for each. Refreshing all of them at the start
  makes a small section pay for the whole graph. So the number fetched besides grows with the try's own width. Those reads
  are optional: a dead home does not hold up a try that does not need it.
- *Writing tries.* Using whatever is cached and validating at commit would give conflicts to a program that runs alone. They
  use the cache as of their stamp, and only once it could have served them twice. (They now have [a cache of lines](line-cache.md).)

**Measured,** on a busy machine, with 3,000 edges changing a second and the search prefetching the graph: 56.5 ms against
28.9 ms in local memory (1.95 times), and in a second run 44.3 against 20.7 ms (2.14 times). A search waited for reads once,
and none aborted. Without the prefetch we have only a test's bound: 100 changed pages of 200 take under 20 round trips.
