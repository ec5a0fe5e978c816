# An attempt to break claims

A tester who had not written [claims](../decisions/claims.md) used them from the [guide](../../docs/guides/claims.md), with debug builds on four cores of a busy machine. No job was lost or completed twice.
The runs marked * were made before idle workers waited in line, and the others after.

## Found

| what | outcome |
|---|---|
| In C++, a time limit that was already past, such as `deadline - now`, became 0, which means none. A claim that was then dropped stayed out for as long as its program lived. | Fixed: it lapses at once. `a_time_limit_that_is_past_is_still_a_limit` failed before. |
| In a full space only 65 of a departed program's 3,000 jobs came back, since a push needs room. All were back within 5 s of a `free`. | The guide says so now. |
| The guide said that any program may complete a claim, but Rust's `Claim` is not `Plain` and hides its ticket. | The guide names the raw `Ticket`. |

## Under faults

Three worker processes claimed from 32 shards on three nodes. One claim in 20 had a limit of 10 ms, and Python's workers released one in ten. Each completion raised its job's counter, and was logged by the worker once it was confirmed.
At the end each counter was 1, no job had been confirmed twice, and none was queued or claimed.

| workers | jobs | workers killed | paused | one node killed | paused | all nodes killed |
|---|---|---|---|---|---|---|
| Python * | 5,900 | 22 | 20 | 8 | 3 | 6 |
| Python | 7,900 | 26 | 19 | 11 | 14 | 9 |
| C, Rust and Python | 9,100 | 31 | 36 | 3 | 7 | 14 |

The counts are of faults drawn, and a few may have met a node that was down already.

## What else held

- With claims open: a restore from a backup, `down` and `up` *, and a second `holdfast run` in the same folder *. A living worker kept its claims through a kill of all nodes *.
- A queue filled on nodes of 0.3.0 refused claims there, and after `restart`. It served the same attachment straight after `upgrade --finish` *.
- A killed worker's 24 jobs reached 32 sleeping threads in 3.1 to 3.2 s, three times.
- Zeroed, short and altered claims, null pointers and wrong sizes were refused *. So were a second `complete`, in the same section or in a race of four threads, and a claim from before its queue was destroyed and made again.
- Nothing was saved by a section that threw, or that swallowed `Lapsed`, in C, C++ or Python *.
- A claim was completed by another attachment with a warm cache, from a copy in the space, in a call and in a load *.

Not tried: cut links, a salvaged backup, Rust's `claim_async`, the lock under faults, and a count of leaked blocks beyond the one in the suite `claims`.
