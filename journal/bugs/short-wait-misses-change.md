---
status: fixed
---
# short-wait-misses-change: a brief wait said "unchanged" of a word that had changed

**How it showed.** `wait_for_change` with a timeout of zero returned false, although another program's write had returned before it.

**Found by.** A model testing the library.

**Cause.** The timeout passed before any home had answered, and silence counted as no change.

**Fix.** Before a wait says "unchanged", it *looks*: it confirms the try's reads at a new stamp. The look lasts until each home has answered, through a failover or across a narrow link. After the timeout, but at least 5 s, it fails as `Unavailable`.
At first it left out the homes that were lost, and [could still be wrong](lost-home-says-unchanged.md).

**Tried first.** A look before each wait, with a second for all. It flooded a narrow link, since the next began before the last had crossed. Beside a lost home it kept a polling try from hearing the others.
So for a while only a try's first wait looked, and only at up to 1,024 pages.

**Tests.** `no_short_wait_says_unchanged_after_a_change`, in the simulator; `the_shortest_wait_sees_a_change_that_was_made_before_it` and `so_does_a_trys_second_one`.

**Cost.** A wait takes two round trips more if nothing changes, and sends its list of pages each time. For 20,000 pages at 100 kB/s that is seconds.
