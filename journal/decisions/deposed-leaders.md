# What a deposed leader may say

**The problem.** A leader cannot tell that it has been deposed, and it goes on hearing the root. Two runs on real processes lost an acknowledged write that way.

- **`stale-cache`.** A notice lists each changed page with the time until which it held. That time was the proposal's, and was not capped by the ceiling. A deposed
  leader accepted a prepare that could never commit, and told a cache that the page held until far past its successor's write. When the
  right bytes came, their span met the old one. The cache took that to mean that they were the same, and kept the old bytes for good. A slot's
  departure was a second way in, with no deposed leader answering: its time lies in the future, and the leader may die before it has logged it.
- **`stale-shipper`.** A leader slept while one of its slots moved away. It woke during the slot's next move, between two other homes, still held the slot
  in its own state, and shipped it. A move did not name its source, and shipments were ordered by term, though the terms were of two different homes.

## What changed
One `min` would have cured the first, and one comparison the second. But the ceiling had been applied at each place that remembered to, and the next
message would have been another such place.

- **A type.** A promised time is a `Promised`. Only `Ceiling::cap` makes one, and it can only be shortened. We weighed capping all times as a message leaves
  the node. That would also shorten facts, such as a proposal, and it could not know which ceiling applies. Listings and scans had promised without naming a time; now they name it,
  and the receiver checks it.
- **The cache distrusts.** It caps a listed page by its notice as well. It compares versions whose spans meet, and drops the home's pages if they differ. With both caps
  removed, `stale-cache` then gave no program a wrong answer in its staged test, and only the oracle noticed. It still cannot notice a change that a home never reports.
- **Moves and shipments name their source.** The sender, the receiver's leader, the receiver's log and the root each check it, and `Shipment` no longer has an order.
  The receiver's check made a move wait for a new home that cannot hear the root, and a test of that failed. A view is never wrong, whoever passes it on,
  so the sender now does.

## Every message
Whatever is said must be a **fact** (committed in a log, so true for ever), a **promise** (capped by the ceiling), or a **hint** (costs only time if wrong).

**From a deposed leader of a home**

| message | kind | why it can be believed |
|---|---|---|
| `Data`, `Confirmed` | promise | It knows every write up to its ceiling, and stops short of prepared ones. A successor proposes only above that. A slot that a successor gives away is cut above it too. |
| `Data` for a peek, `Queued`, `Failed` | hint | The span is empty, or the try only begins again. |
| `Notice` | promise | **Was wrong** for the listed pages. Cursors are compared only within one home. |
| `Listing`, `Changes` | promise | Given only for a stamp under the ceiling, which the answer now names. |
| `Vote::Yes`, `Held` | fact | Sent once the yes is committed, or flushed by a voter in the entry's own term. |
| `Vote::No` | fact | Only the leader of the named term can accept the prepare, and it takes an epoch's prepares in rising order. |
| `Testimony` | fact | "Aborted" only for a named term up to its own, whose surviving entries it has. Silent about a later term, and about what it may have forgotten. |
| `Inquire`, `Decide` | fact | Its own yes is committed first, and a decision follows from facts alone. |
| `Outcome` | fact | From the applied log or a known decision. Closing an id needs a commit, which it cannot get. |
| `Load` | fact, or refused | **Was wrong.** From another home it is refused. From the right home it gives way to any later term, and only a leader that can commit can give the slot. |
| `Loaded` | fact | Sent on applying, and names the whole shipment. |
| report: `settled_below` | promise | A successor's proposals are above it. |
| report: `given` | fact | From the applied log. The root now takes it only from the move's source. |
| report: `term`, `members`, `behind`, `load`, `strays` | hint | Terms are compared within the group, and members are taken only from a later term or a later change. Strays count only after `force`. |
| `Leads`, `NotLeader` | hint | A prepare names the term, so a wrong route can only lose it. |

**From a deposed leader of the root**

| message | kind | why it can be believed |
|---|---|---|
| `Stamp` | promise | Believed only if a majority report its term after the ask. |
| `latest` in `Beaten` and `Pulse` | promise | Later stamps are above it. |
| a lease | promise | Its successor, which may fence the epoch, starts above it. A node takes it only with a view as new as the giver's. |
| a view, `Hearsay` | fact | Old, never wrong. A node applies only what follows its own. |
| `Joined` | fact | The epoch may have ended since, and then gets no stamp. |
| `readers` | hint | Too few old versions are kept, and the home refuses a read that needs one. |
| `settled` | fact | Made of the homes' own promises. |

**From a stale relay**

| message | why it can be believed |
|---|---|
| `Stamp` | It counts the root's answers to an ask that it sent after the asker's came, and checks the epoch against a view as new as the grant's. |
| `Beaten`, `Pulse` | The root's own words. The view comes from the relay's copy, so the pulse now names the root's version, by which the node judges the lease. |
| `Gathered` | Beats and reports may be late. A late beat **used to put off a fence**; a late report is as one from a deposed leader. |

**From a fenced program**

| message | what becomes of it |
|---|---|
| `Prepare` | **Was accepted** by a home that had not heard. Now [ordered before the fence, or refused](fences.md). |
| `Decide`, `Acknowledge` | Facts about its own tries. |
| `AskOutcome` | Settling is safe at any time. |
| reads, `Watch`, `AskChanges`, `Renew`, `Release` | They raise a clock to a time that was issued, or touch advisory claims. |
| `AskStamp`, `Beat`, `Leave` | Refused or ignored, by the epoch. |
| `Order` | Takes effect only if no other has since its sender looked; a restore's, only while its epoch lives. |
| `MoveSlot` | A move that nobody needs any more. |

**Where stale state meets a fresh view**

| the leader | why that is safe |
|---|---|
| begins to ship a slot | **Was wrong.** The move must name its home, and its own tenure must be as new as the view's last move. |
| takes a slot, purges one, or ages ledgers | Each is an entry, which a deposed leader cannot commit. The slot must also have come from the move's source. |
| answers for a slot that the view gives to another home | It goes by its own tenure, up to its ceiling. |
| follows a pulse or a read past its ceiling | Its clock rises, and its promises do not. |
| accepts a prepare, or gives a slot away | Neither commits. Both enter the feed, and **that was the way out** for a time past the ceiling. |
| catches up with the map after `force` | It did not end the slot's subscriptions. Now it does. |

Terms of different groups met only in `Shipment`. Routes, cursors, participants, the tally of stamps and the view all keep a term beside its group.

## Why it was missed
The simulator's judges saw only what reached a program, and a false span does so only if a reader with just the right stamp follows. Its zombie was cut off from all nodes,
so its view was as stale as its state. And its slots seldom moved twice. [The oracle](oracle.md) and [the model](model-reads.md) now find both.
