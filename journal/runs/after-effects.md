# Bugs that need an earlier fault

`holdfast chaos --nodes 9 --cells 3 --seed 81534` broke the 2 s bound under packet loss, with 2.006 s and later 3.56 s, and once a node never got its homes back. Packet loss
alone, run dozens of times, never did. We blamed the way round stalled links, changed it, saw one run pass, and were wrong. The fault was the 34th of its run, and
**what mattered was what the earlier ones had left behind**: a removed node, and a hundred moved slots. No answer was wrong in any of this.

## A flood of fetches after slots had moved
**Seen** by whoever read the nodes' counters after the failure: 20 to 50 GB sent in a minute, instead of 1. It outlasted a restart of the nodes but not of the programs.

**Cause.** The cache has a shelf for each home, and a read-only try that misses also fetches the pages that are marked stale on any shelf. A page that moves
turns stale on its old shelf. It is then fetched onto its new one, so the mark was never cleared, and every later reader fetched it again.

**Fix.** A mark is dropped when its page is found to live elsewhere. We considered dropping every mark once it has been used, which would rule out the whole kind; but readers
that run side by side would then each miss what only the first had fetched.

| the same ten faults, one run each, side by side | before | after |
|---|---|---|
| bytes that one node sent in the first minute | 8.4 GB | 0.8 GB |
| sections under five packet losses | 109,862 | 238,975 |
| the slowest of them | 1.81 s | 1.22 s |

The checker could not see it, since a slow cluster keeps every promise until it is slow enough. `a_cached_page_that_has_moved_…` counts the fetches.

## The only corner was the lossy one
Two corners lead to each address, and letters took the better. But node 4 had been replaced, and a newcomer stands outside the grid. For one compute node
that left one corner on the way to one home, and it was the lossy node: hence slow sections from that process only, for the whole ten seconds. A short last column does the same with
no replacement at all. Such letters now take the detour that they would take if the corner were down. We found this by drawing the grid, and staged it as a unit test.

## Short readers put off a hand-back
A hand-over loses the old versions, so a leader with long readers waits 60 s before it gives a home back. But "long" meant any reader that was open at a beat. Usually a moment
without one came soon; under the flood, we infer, none did. A reader now counts after a second.

## And one more, from repeating the fault
With those fixed we lost 20% at one node 26 times in a row, after a replacement. All passed, but one took 1.69 s. The lossy leader had kept a home for a second longer than
the root: one follower still carried the penalty of the previous fault, and the other, we infer, had fallen behind because of the very losses. A lossy leader now steps down
if any follower is well, in step or not, and leaves the election to them.

| 20% loss at one node | faults | slowest section |
|---|---|---|
| with cells, after a replacement, before this | 26 | 1.69 s |
| the same seed, after | 40 | 1.03 s |
| without cells, after; 16 of them one way only, at 10 or 20% | 40 | 1.02 s |

These were made with tracing, and with the scenario's milder losses left out.

## Added nodes had no way round a cut link
Having learnt that, we repeated a dozen faults for ten minutes and watched each process's memory, descriptors, CPU and traffic. Traffic, CPU and descriptors stayed level, and memory rose by 20 to 90 MB.
But with cells, **sections took 10 s** under a cut link, for as long as it lasted (`--nodes 9 --cells 3 --seed 22 --faults move-slots,pause-leader,cut-compute,cut-with-clients,pause-compute,add-remove,timer-jump,cut-link`).

Only the grid's links were watched. A letter to or from an added node went straight to its address, and so did the second leg of a detour, which is for ever once a gateway has been removed.
The simulator had not seen it because it gave orders only in storms, and judged time only under single faults. Cutting each link in turn after a replacement, in three small grids, some forty cuts broke the bound.

| option | |
|---|---|
| a newcomer takes the place of a removed gateway | It would keep packets full too. But the grid would depend on the view, so letters could circle while views differ, and a node that is only added has no place to take. On paper only |
| watch every straight link | A machine that returns would get heartbeats from thirty more gateways for each of its nodes, on THOUSAND most of its allowance. On paper only |
| **watch straight links while they are used, and only once the grid has gaps** | A whole grid behaves as was measured. In one of those grids, the slowest section under any cut then took 0.43 s |

More came out of the new tests, `no_link_or_node_is_needed_…` and the simulator's `--replaced`, and out of its long run:

- A gateway cut off from all but its relay still heard the root, so its compute node stayed with it. One that lacks most of its links is now avoided like a lossy one.
- Our fix had a bug. A newly watched link gets the benefit of the doubt, so a letter to a removed gateway made it look usable for 350 ms. Two seeds in 12,000 showed it, because
  their compute node's clock also leapt, and it then took 2 s to ask again. Both are fixed.
- So did the first of these. In a grid of three machines one death leaves *every* survivor short of links, so compute nodes went round and round, and through the dead one: 2.7 s, in one seed of 30,000.
  A gateway that answers is now left only for one that has answered too. Our first version of that demanded a sound one, and so never left a gateway that was cut off: 20 seeds in 7,700. Now it need only be better.
  The slowest section under a single fault was 1.98 s in 5,000 seeds before, and 1.67 s in 20,000 after.

## And 2.28 s as a loss began
Seed 76301 broke the bound once more, again after a replacement. That has [an entry of its own](../decisions/lost-packets.md).

## In the test itself
`cut-compute-link` cut a compute node from some leader. With cells it has no link to one, unless that happens to be its gateway, and the run rightly failed as having tested nothing.
With cells it now cuts the link to the node that the compute node sends the most to.
