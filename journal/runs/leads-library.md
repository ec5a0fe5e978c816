# Leads on the library, its client and loads

Models that tested release 0.2.0 left these suspicions, which they had no time for. "Read" means that it was settled from the code, and not run.

## Suspected losses and wrong answers

| lead | result |
|---|---|
| A load's record that opens in doubt may land after its sweep, and leak | True, and [fixed](../bugs/loads-hold-room.md). |
| A Python loop over a map gives deleted keys | True, and [fixed](../bugs/py-loop-gives-deleted.md). |
| `Map.update` swaps columns, and a stored record changes a union | True, and [fixed](../bugs/py-update-drops-bits.md). |
| Python's `set_root` drops a tag | True, and [fixed](../bugs/py-set-root-drops-tag.md). |
| Python lets a writing section run inside a read-only body | True, and [fixed](../bugs/py-write-in-reader.md). |
| A layout with an unknown key of `1.5` is refused | True, and [fixed](../bugs/layout-refuses-fractions.md). |
| Outcomes may be forgotten too soon | Ruled out in simulated time, by `an_outcome_is_kept_until_its_owner_has_asked_and_for_two_minutes_more` and its neighbours. Not run for a day on real processes. |
| Over 256 open readers in one lane hold the horizon | Read: the horizon stays at the first that is not listed, so the homes keep more versions, never fewer. A home that lacks one refuses the read. |
| Over 1,024 executors' sessions time calls out | Read: the home opens no more, so those calls have no executor and cannot commit there. After two timeouts they [run in their callers](../bugs/wide-call-times-out.md). Slow, not wrong. |
| A read-only program frees no dead loader's memory | Read: true, since it cannot write. The next writer sweeps before it says `NoSpace`, so nobody is refused for it. |

## Waits and refusals

| lead | result |
|---|---|
| A tiny load waits for any lost home | True, and [fixed](../bugs/small-load-needs-all-homes.md). |
| Small loads in a small space wait again at each change | True, and [fixed](../bugs/loads-hold-room.md). |
| A backup stalls beside a sparse load | It shares the walk that was [fixed](../bugs/cost-of-empty-space.md). |
| An open snapshot makes each order take a minute | True, and [fixed](../bugs/viewer-holds-up-restart.md). |
| Writers that think shrink the window | [Fixed](../bugs/idle-readers-block.md) with the readers. |
| Long readers lose under faults | Reproduced only as [versions-lost-at-restart](../bugs/versions-lost-at-restart.md). |

Not followed: slow loads under a cap on claims, keyed calls that take seconds, a wait of 7.7 s beside a large try at a paused home, 300 homes on three nodes, the cost of long lists of watches, holes at terabytes,
and a map of 120,000 large values that one section cannot destroy.
