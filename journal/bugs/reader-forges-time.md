---
status: fixed
---
# reader-forges-time: a read-only key could raise a home's clock

It took a modified client. The library never did it.

**How it showed.** A read names the time that it wants, and the home raises its clock to that. A [voucher](forged-time.md) shows that the root has reached the time, but its check word has no key. A hostile reader
vouched for a later one. The home's next commits were then later than the next stamps, so others read past them until the root caught up.

**Found by.** Going through each message that a read-only key may send, for [keys](../decisions/keys.md). Going through each *field* of those then found four more of the kind:

| field | what a false one did | now, from a read-only key |
|---|---|---|
| the time of a read, `Confirm`, `Watch`, `AskChanges`, `List` or `Scan` | stale reads | held until the node has had that stamp from the root |
| `above`, in an ask for a stamp | 4,096 asks used up the stamps, for good | ignored, by the root and by relays |
| a beat's horizon | Sent while no other program was attached, it made every replica drop all old versions from then on. | cut to the root's latest stamp |
| a beat's older readers | Any number went into every pulse. | cut to the 256 that the library sends |
| a beat's delay | It became the usual delay, which programs multiply. | ignored |

Extreme pages, homes, epochs, cursors and versions of the view did no harm.

**The options for the first.**

| option | cost |
|---|---|
| a keyed check word of 64 bits | bytes and a hash on every writer's request, and a key that outlasts rotations |
| hold the request until the node's next pulse | up to 100 ms for each snapshot |
| **hold it, and ask the root for a stamp at once** | one round trip to the root, for a snapshot's first read at each node |

One ask serves all the requests that came before it, so a node has at most one out. A true time was issued before its request was sent, so it lies below that stamp, and any other request is dropped.
A witness already held questions about unknown epochs in this way, and the two now share the queue. A writer's request costs one more test of two bits.

The models did not change. A held request is a late message and a dropped one is a lost message, and a true `above` never makes the root leap.

It could also [speak for another reader](reader-speaks-for-another.md).

**Test.** `a_time_that_a_read_only_key_has_forged_hides_no_commit`, and the simulator's `forgers`, with and without cells.
