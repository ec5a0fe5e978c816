# Settling a wide try in turn

**The problem.** Each participant of a try in doubt asked every other, so [a dead program's wide sections](../bugs/wide-death-storms.md) cost the square of their homes.

| option | verdict |
|---|---|
| The others ask only the witness | On paper. A participant does not know which home that is, so it takes a new format. And the witness may be lost. |
| A head start for the witness that grows with the width | On paper. If any home is away for longer, all ask all as before. |
| Each asks a few others in each round, round a ring | On paper. Linear, but one home's "aborted" takes 64 rounds to reach 256 homes. |
| Whoever finds the decision tells all | On paper. If half of the homes lack the prepare, the other half all find it at once. |
| Many tries in one message | On paper. It divides the square by the number of tries, and leaves it a square. |
| **Turns** | Chosen. |

The participants are ranked, by a rotation that the try's key gives. In each turn of 0.2 s one more begins to ask everybody. The others each ask one home, whose rank is half of the turn's number.
That one has been asking for a while, so it has the decision if that is easy to find. Asking the one whose turn has just come would find each too early.

Every participant gets its turn, so whatever could be settled before still is. The inquiries are a subset of the former ones, and no message changes, so [the commit model](../../testing/model/src/commit/mod.rs) covers their safety.
[A small model](../../testing/model/src/settling.rs) has five homes under every set of cut links, and fails without any one of the three rules.
