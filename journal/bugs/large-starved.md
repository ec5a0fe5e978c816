---
status: fixed
---
# large-starved: a large section never committed beside a quick one

**How it showed.** A section of 16 MiB took 0.7 s to send, and shared one word with a program that counted it up twenty times a second. It lost every try.

**Found by.** The review of `b30b8ef7`, as the case `large-starved`.

**Cause.** Its claim lapsed on the way. Renewals stop once the prepares are sent, and would only have queued behind them.

**Fix.** A try of 128 KiB or more sends a last renewal ahead of its prepares, which holds until the claims' bound. Silence then no longer ends those claims, so a fence of their epoch does.
For a link so narrow that the program counted as limping, see [limping-program-starves](limping-program-starves.md).

**Test.** `starved::a_large_section_keeps_its_claims_while_it_is_on_its_way`, and for the fence `starved::but_not_once_its_program_is_fenced`.

**Cost.** One more field on the wire. If the program is paused or cut off just then, others wait for the bound or the fence, whichever is first, where they had waited 0.6 s at most. The first bound is 0.75 s.
