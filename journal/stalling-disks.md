# Where a section's time goes when all disks stall

**The problem.** `erratic-disks` stalls every disk for 600 ms, a fifth of the time. With cells its slowest section has taken 1.85 s, and with stalls
half of the time [2.02 s](bugs-chaos.md#the-two-that-were-seen-only-once) without. We looked for a fix that would give slack, and found none.

**How we measured.** A throw-away program gave the simulator much the same load as chaos: 12 homes, 4 compute nodes with 18 threads each, the checker's
plans on 2,048 registers, and 10 s of stalls in a run. For each slow section it asked, for every millisecond, whose commit was held up just then.
All times are simulated. With no stalls the slowest section took 0.29 s (3 runs, with cells).

| 24 runs each | a fifth, 6 nodes | a fifth, 9 nodes in 3 cells | half, 6 nodes | half, 9 in 3 cells |
|---|---|---|---|---|
| a run's slowest section: median; worst | 0.99; 1.65 s | 1.10; 1.66 s | 1.44; 2.40 s | 2.08; 2.80 s |
| runs in which a term changed | 0 | 0 | 0 | 0 |
| the longest commit of a first try that wrote | 603 ms | 606 ms | 603 ms | 607 ms |
| some home has two disks of three stalled | 33% of the time | 41% | 80% | 89% |
| the longest such stretch | 1.15 s | 1.57 s | 4.46 s | 6.73 s |
| **the slow sections** | 6 over 1.2 s | 15 over 1.2 s | 7 over 2 s | 53 over 2 s |
| stalled commits on their lines, one after another | 2.8 | 3.1 | 4.9 | 4.8 |
| their time in their own call of commit | 26% | 12% | 16% | 13% |
| while an older section on their lines commits | 55% | 37% | 41% | 48% |
| while only a younger one does | 11% | 24% | 15% | 17% |
| while only sections on other lines do | 6% | 23% | 26% | 19% |

**It is a chain of lock waits.** No election or hand-over has a part in it, and no commit waits out more than one stall (`grey.rs` now tests that). But a section of
this load spans several homes, and holds its locks at all of them while any one lacks two disks. Those that want the same lines commit in turn, and
each may meet the next stall. The slow ones took about three tries, and spent most of their time in reads. Nine nodes leave some home blocked for longer than six do; we did not
run nine without cells, so we cannot say that cells add anything.

**What we tried,** with cells. The wrong guess was that retries which do not yet claim, or turns that go unused, cost the extra stall.

| | a fifth, 24 runs: sections over 1 s; worst | half, 18 runs: over 2 s; worst |
|---|---|---|
| as it is | 227; 1.65 s | 46; 2.80 s |
| a retry claims once its section is 300 ms old | 233; 1.59 s | 51; 3.05 s |
| so does a first try, from its next read on | 227; 1.48 s | 58; 2.91 s |
| and such a retry first claims all that it read before | 208; 1.45 s | 70; 3.33 s |
| a turn lapses after 10 ms, not 50 | 206; 1.62 s | 59; 4.43 s |
| an older section does not wait for a younger one's turn | 184; 1.42 s | 47; 3.49 s |

The left column looked hopeful, so we ran 60 fresh seeds. As it is, 7 sections took over 1.5 s and the worst 1.78 s. With the fourth row it was 4 and 1.63 s, and with
a blend (claims from 150 ms, turns of 25 ms, and the last row) 6 and 1.60 s. That is a fraction of one stall, none of the changes helps the right column, and claiming earlier is what
[makes convoys](contention.md) in the main job. None was kept. A fairer order cannot do much, since overtaking by younger sections is a quarter of the time at most.

**On paper only.** Releasing locks before the flush would break the chain, but a try could then read what a crash undoes ([contention.md](contention.md#releasing-locks-early)).
A section could stand aside, unprepared, while one of its homes is stalled. But it would then need a moment at which none is, and the stretches above are as long as the chains.
