---
status: fixed
---
# removed-key-by-clock: the bar on a removed machine's keys went by the operator's clock

**Found by** a model testing the operator's tools. The fix of [withdrawn-keys-return](withdrawn-keys-return.md) made it.

**How it showed.** A node was removed, and its address added again. If the clock had been an hour ahead at the first grant, the old key read the data again. If it was ahead at the `add`, new keys were refused for an hour.

**Cause.** A key's date and the cutoff were two commands' readings of the wall clock.

**Fix.** `add` and `remove` write the view's last order into the operator's file, and a key is dated by that. The cutoff lies just after the last order at which the node was still removed.
The clock was left to sort the grants between two orders, until a cutoff came to [name the key that it spares](removed-key-by-stale-file.md).

**Cost.** A field in the operator's file, from level 2 on. A returning node's key must be granted from a copy that `add` has updated, as a new node's always had to be.

**Test.** The case `removed-key-by-clock`.
