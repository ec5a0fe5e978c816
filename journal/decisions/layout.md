# The layout

## The problem
One crate, `protocol`, held the client, the server, the overlay and the wire's types. Twelve of its 23 modules imported each other in one circle.
Every user's program built Raft and protobuf, which it never ran. The replica matched on "home or root" all over, reached into the Raft library's
fields from most of its files, and shared a `Context` of two dozen fields with the homes. The folders said nothing of the architecture.

The split had to change no behaviour, so that it needed no new review of the protocol.

## Showing that nothing changed
The simulator already hashed every packet. We added the disk's ops and events and the programs' history, and `scripts/same-runs` compares those
digests between two commits for 940 seeds in nine modes. They hash encodings and not `Debug` output, so renaming something leaves them alone.
All were the same, and so was the golden trace. That pins the order of the random numbers too, which is why a host still has one generator and not one for each part.

It says nothing of what the simulator does not run: the transport, the library's threads and the commands. There we only moved items, and relied on the tests.

## How a state machine gets what it needs
A replica calls its machine from deep inside, when it applies an entry or changes its role. The home then wants the clock and the outbox, which the
replica has too, and the lease, which the replica should not know of.

1. **Two arguments,** the host and the machine's own environment. Nearly every method of the replica and of a home's leader would carry both.
2. **The server's context derefs to the host.** The smallest change. But a borrow through `Deref` takes the whole value, and much of the code reads the view while it writes to the outbox.
3. **Chosen: `Host<S>`,** made of parts, with one field of a type that the machine names and that replication never opens.

The parts are `Settings`, `Clock`, `Identity`, `Health`, `Budget`, `DiskQueue` and `Outbox`. The server's `Shared` has its `Config`, the lease and the budget for old versions.
The overlay's relay took the context only for the time, the view and one random number, and now takes those.

## The root is not just another group
Views are made from the root's log, so its recovery cannot ask a view who its members are, or which process is current. Those rules carry safety, and
belong beside the other conditions of a recovery election. Moving them behind the trait would have split one argument over two crates. So they stayed, and ask the machine
for its `own_view`. The other differences were four yes-or-no questions, which are now a `Policy`. Replication still reads the `View`, but never looks inside a `GroupId`.

## The adapter
The library is used well beyond its interface: we set its applied index, its vote, its role and its followers' progress. Each of those is now a named method
of `consensus::Raft`, and those that write to its fields stand together, so an upgrade of the library has one page to check.

## What was hard
- **Circles made by one small type.** `Position` lived with the disk's records, `Outcome` with the messages, and the chunk's format with the homes, though storage reads it. Each moved down.
- **The view.** `forcing`, `orders` and `restores` are all methods of `View` and types inside it. They became its submodules; no order among them would have been true.
- **The other crates had circles too:** `admin`, `chaos`, `holdfast`, `sim`, `storage`, `transport` and the freight example. Most were again one misplaced type. In the library a space
  begins sections and a section names its space, by design, so those are one module, and the heap's algorithms no longer know of either.
- **Privacy.** What was `pub(crate)` in the wire's types is public wherever the server or the client uses it. The compiler no longer keeps a client from raising a `Ceiling`.
- **Inlining.** Only release builds have LTO, so the small functions of the wire and of the adapter are marked `#[inline]`.
  Twelve seeds of the simulator, built without LTO, took 6.42 billion instructions before and 6.40 after.

`testing/structure` keeps all this true.

## The coordinator's parts
`Coordinator` had 24 fields, and its methods lay in ten files, any of which could change anything. Now only `coordinator/mod.rs` knows of it. Each part keeps its state
private, is handed the clock, the router and the live epoch, and returns what has happened. A commit is `Unsent`, then `Ready`, then `Ended`, and only `Waiting` can make a `Ready`.

- **Two circles had to be cut.** A stalled try gives up its turn, and admission starts tries: so the count of turns went to the open tries, and admission kept only its queue.
  A try wants a stamp when it opens, and a try that waits for one may stall: so the waiters left the stamper.
- **One step back remains.** The end of a large commit makes room for the next, so `end_commit` looks at the waiting ones again.
- **An assertion left out:** that no try is both a success and a loss. It rests on what peers say and on tags that may collide, and a peer must not be able to stop a program.
- **Cost.** Twelve seeds of the simulator, without LTO, took 9.61 billion instructions before and 9.63 after. The functions named for the coordinator went from 69 to 80 million,
  though some of that only moved with the inlining. Three small functions that run in every round were then marked `#[inline]`.

## The leaders' parts
A home's `Leader` had 35 fields, and a dozen files each added methods to it, so any line could change anything. A prepare went through six of those files, and
through some twice. Now each part has its own state and knows nothing of the leader. Where a part used to call onward, it returns what it found: the settler
returns a decision, the witness a try to settle, and the queues their prepares. `commits.rs` has the steps in the order in which they happen.

Reads and moves need several parts at once. They get a struct of borrows (`Source`, `Neighbours`) that says which, and which they may change. Locking and unlocking
take a closure, so a try's ops are still walked once. The root's leader became an issuer, members, marks and proposals; the node gave up its link to the root and its inquirers.

We assert only what no peer's message can make false. "A commit's time is at least this home's proposal" is an invariant of the protocol, but another home passes
on whatever time a coordinator gave it, so asserting it would let a confused program stop a node.

`Host` stayed as it is: it is already made of parts, and nearly every function that takes it uses the clock, the view and the outbox.

## The replica's parts
`Replica` had 30 fields, and twelve files added methods to it. Now it has fourteen, and only `replica/mod.rs` knows of it. Nearly every part asks the same few
questions (the term, the log's end, the members, who counts), so Raft, the membership, the admission and the peers form a `Core`, which the others borrow, most of them only to read.

- **Parts return what used to be a call onward.** The election says that it stepped down, recovery which `Step` is next, the checkpointer that a file is sealed, the comparison that this
  replica is outvoted, and repair that there is a state to start over from. Recovery reads six parts to give its account, so it gets a struct of borrows.
- **The wiring is still long,** at some 950 lines. A vote in a recovery election, a new base and a force each change four or five parts in an order that matters, and they read best in one place.
- **Asserted:** one vote in a term, and a term that never goes back; only a replica that has caught up stands or votes; a recovery vote is flushed before it is told; an applied entry is never replaced, and
  entries are applied in order; a change moves one voter at most; a base holds only what is committed; nothing is logged on top of damaged files, and a replica without a base does not lead.
- **Left out:** that no entry's term is above the replica's. A damaged disk has a say in both, and bad input must not stop a node.

## A first reading of the protocol
A model that had not seen Holdfast read only the README, [the protocol](../../crates/core/protocol.md) and the glossary, wrote down answers to ten questions, and then checked them and the page against the code.
Eight were right, one was half right, and one was wrong.

| question | answer |
|---|---|
| When is a section committed, and who knows? | Right, but that nobody knows at that moment had to be inferred. |
| A program dies after two of its three prepares. | Right. The page left out that the witness goes first, and alone spreads the word. |
| Why may a no go unlogged? | Right. The page left out the third vote, "unsure". |
| Why is a deposed leader's answer harmless? | Right. |
| Why does a failing try never see half a section? | Right. |
| Why a stamp, and when is it asked for? | Right. |
| What stops a fenced program's prepare a minute later, at a home that cannot hear the root? | **Wrong:** "the lease", guessed from the glossary. The stale echo stops it first, and the lease only once the home's clock has passed it. The page had neither. |
| When may a witness forget, and what does it say then? | **Half.** The page had "forgotten", but only a link for when. |
| What does a new leader rebuild, and what is lost? | Right. |
| How does a cached page stay valid? | Right as an outline; the cache's section was being rewritten, and was not checked. |

- **Added:** a section on fences, when a witness forgets, who knows of a commit, "unsure", the witness's head start, that a new leader needs the root, and that a failing try may have seen an old state.
- **Corrected:** the failover's diagram rebuilt the locks before the stamp came. Old versions have a budget. Validation also looks at claims and fences. A witness closes an aborted id too.
  The root's messages raise a home's clock as well. Replicas do not report directly through cells.
- **Used before they were defined:** term, deposed, add, promise, prepared, proposes, witness, incarnation, claims and subscriptions.

## Is BOX slower?
By 4%: a median of 68,400 sections a second at `fcb54d7` against 71,500 at `4b9fc77`, before the split, and slower in each of three rounds. Calls, the cache of lines and fair waiting came in between
too, so this does not say which of them costs it.

So the layout's three stretches of commits were timed apart, in four rounds of 8 s (sitting `layout-by-commit` in [box.csv](../../bench/results/box.csv)). The host's speed
varied by a third between rounds, so each round's two runs are compared with each other.

| stretch | after, over before, in each round | geometric mean |
|---|---|---|
| the split, the leader and the coordinator: `4b9fc77` to `874cfd4` | 0.94; 0.98; 1.05; 0.96 | 0.98 |
| the root and the node: `86c983f` to `30856cb` | 0.94; 0.98; 1.05; 1.00 | 0.99 |
| the replica: `cee6566` to `b4d70f5` | 1.12; 0.98; 0.97; 0.97 | 1.01 |

The twelve pairs average 0.99, with a standard error of 0.015. **No slowing shows, but these runs could not have shown one of a few per cent:** nine pairs lean that way, and the
three means multiply to 0.98, give or take 0.04. The counts of instructions above, which are exact, moved by 0.3% at most. [Most of the loss](winning-back-box.md) lies elsewhere.
