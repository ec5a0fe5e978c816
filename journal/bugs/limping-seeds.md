---
status: open
kind: slow
summary: A program that waits about 100 ms for a core at each step holds up others on its busy lines for 3 s or more. So does an executor that is a little less late, or loses a sixth of its packets.
workaround: Give programs their cores, and sound links.
tests: [`a_program_that_is_short_of_a_core_holds_up_the_others_for_less_than_the_bound`](../../testing/sim/tests/suite/open.rs), [`an_executor_that_is_a_little_late_holds_up_no_other_programs_call`](../../testing/sim/tests/suite/calls/gathering.rs)
---
# limping-seeds: a program that is short of a core holds up the others on its lines (open)

**How it shows.** In seed 584 of `--limps --regime one-at-a-time`, the only one of 3,500 that failed, a section took 3.06 s. A machine's node and program waited 70 to 140 ms for a core after each round. The node gave up its homes after 1.2 s.
The program went on claiming busy lines for 3.3 s, before it found that it limps.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as row T13. Seed 584 is from a later sweep of the simulator.

**Cause.** A program yields once its stamps take over 100 ms, and one near that limit finds out late or never. Until then each of its tries may hold a line for its full bound, and its threads' turns add up.

**Why it is open.** Two other causes of such seeds are fixed: [an excuse without a heritage](excuse-without-heritage.md), and [a relay behind its backlog](relay-behind-its-backlog.md). No fix has been tried for this one.
A lower limit only moves it. The home would have to judge the claimant, by the time for which all of one program's tries together keep others waiting.

**Test.** `open::a_program_that_is_short_of_a_core_holds_up_the_others_for_less_than_the_bound`. It is expected to fail. Since a section [sleeps only twice](../decisions/two-sleeps.md), waits of 80 and 100 ms show it, and so did [most from 110 to 140 ms](../decisions/crowd.md#what-is-left).
`open::so_does_one_that_waits_longer_for_its_core`, at 120 ms, passed only while its measure could not see a section that was still open. It is expected to fail too.

## With calls
The seeds that earlier checks had listed all pass at `bd537ca0`, since a seed's run shifts. Of 300 fresh ones of `--calls --limps --regime one-at-a-time`, from 885500000, seven missed the 2 s, with up to 3.6 s.

| seeds, by their last digits | what the trace shows |
|---|---|
| 073, 225, 238 | A program waits 67 to 103 ms for its core, and is handed calls. |
| 164 | The same, with packets that are 63 ms late. |
| 174, 295 | The same, with 15 and 18% of them lost. |
| 234 | No limp, but [slow cells](calls-through-slow-cells.md). |

While those six sections waited, no executor told its homes that it limps. So the cause is the one above, and each of its misses costs everybody's calls a slow round trip.
We left the limit alone: a successor starts cold, and a loaded executor's stamps are that late too.
We tried a second limit for executors alone, of three stamps in a row over 50 ms and four times the usual. Of 400 seeds from 887600000, 14 then failed in place of 17, which is not worth that risk.
`calls::gathering::an_executor_that_is_a_little_late_holds_up_no_other_programs_call` stages it, and is expected to fail.
