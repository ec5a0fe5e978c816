# Bugs in calls

What the model check, the simulator and `holdfast chaos` found in calls, when they were first turned on them. None of the three has
found a wrong answer. Every bug so far made a call wait too long, or for ever, and [some of those are open](#open).

## How calls are judged
- **The checker** sees a call as one try, whose runs all share a name. The caller records the writes before it makes the call, and the reads
  when the output comes. So a second run that takes effect finds its own name, or adds twice; a wrong output fits no serial order; and a failed
  call's writes are aborted ones. A dead caller's call must have its place in the order within 5 s.
- **The simulator's oracle** has every access of every run. An executor says which time and which earlier calls it has shown to a run, and the oracle
  replays those on the true history. It also replays each batch at its commit, and checks each line that a home sent against every later sync.
- **Two models.** `once` has one call, its witness's log, failovers, a fence, and executors that may send a batch at any later time. `view` has two lines,
  two calls that overlap, and foreign writers. Each fails without any one of its rules, 13 and 10 of them.

## Found by the simulator
**Eviction took the lines that a call had gathered.** A call gathers its lines one round trip at a time, and is run again from its start after each. With little
memory, each new line pushed out the one before, until the call had been stopped 1,024 times: calls took up to 7 s with no fault, and one run never ended
(`--calls` seeds 10, 30, 44 and 218, among others). Fetching ahead made it worse, since it ignored the bound: one miss could ask for a run of 1,024 lines, and callers' hints for any number.
Eviction now spares a line while a call that missed it waits, and only the oldest call's once those alone are too many. What is fetched ahead may take half of the memory.

**Two executors took each other's lines for ever.** Two builds of a program have an executor each. If their calls need the same few lines, each gives one back while it waits for
the next. A call took 4.8 s (seed 224). The first cure sent a call to its caller once it had come back for a recalled line more than eight times. That has since been [taken out](#open).

**A call was never settled if the timeout was shorter than a round trip.** A call that ran in its caller asks for a lost outcome until it has one. Each question
had the caller's timeout, 8 ms where the round trip was 31 ms, so every answer came too late (seed 130). Those questions now wait for at least the usual timeout.

**A new gateway left the old session standing.** With cells, an executor that changes its gateway is another peer to every home. It was told that its sessions were closed,
and opened new ones. But the old ones kept its calls and its lines until they lapsed, 0.6 s later. With contention on top, a call took 2.04 s (seed 758).
A new session now ends the earlier ones of its epoch.

**Plain sections starved a call that needed two of their lines.** The executor gave the first back while it waited for the second, and asked again at the end of the line. Each turn took 0.1 to 0.2 s, so
even eight were too many: 2.5 and 3.9 s (`--cells`, seeds 2549 and 2558). Calls and sections now take turns by age.

Two alarms were the new checks' own. The checker gave a dead caller's call a deadline even if nothing showed that it had committed, and then counted on its add (`--cells`, seeds 2019 and 2096). The oracle took any segment of orders with a lower number than the last for a repeat, but one that finds no route is first heard when it is sent again (seed 182).
It now remembers which it has heard.

## Planted bugs
How many `--calls` seeds it took for five to fail:

| bug | seeds |
|---|---|
| A foreign write does not revoke | 5 |
| An early line is admitted | 5 |
| A fetch overtakes an undecided add | 7 |
| A batch is sent before its time has reached its predecessor's commit | 9 |
| A new witness does not know its prepared calls | 20 |
| Any session's batch is taken for the executor's own | 23 |
| A move of a slot does not revoke | 34 |
| The witness accepts a repeat once the record is gone | 36 |
| The witness accepts any call | 46 |
| A failed run's reads are not validated | 54 |
| A prepared call is closed | 60 |
| A caller's fence is ignored | 104 |
| The executor runs on while a committing batch has lost a line | 119 |

A caller's fence was not caught five times until a fault was added in which a program detaches just after it has sent a call. Four more bugs have only their staged tests, and were
not caught five times in the minutes that the search had: two in the callers' lease, calls that never lapse, and results that copies share.

**A batch that is sent too soon does no harm.** One that is validated from before its predecessor's commit is refused, since the lines that it read have changed
since. The model shows that it only loses. The oracle demands the rule all the same, or every batch that overlaps another would have to run twice.

**The check that a batch comes from its session's own peer has no planted bug.** A home that has lost a session sends no more syncs, so the executor's time stands still. Only a
copy of an executor could gain by the check's absence, and the simulator's copies make no calls in their random load.

## Fault runs on real processes
The first run (`--nodes 3 --homes 3 --computes 3 --threads 4 --think-ms 2 --seed 1`, with calm, the six faults of executors and callers, and `kill-leader`) had 17,630 calls and no wrong answer, but **broke P6**:
22 sections took over 2 s, up to 4.0 s. Killing, pausing and cutting off the executor had cost at most 0.94 s. Then, for 34 s and across three faults, the median of all tries rose from 10 ms to 300 ms, and that of
calls from 25 ms to 700 ms. The machine had a load of 125 on 32 cores, the lab saw it stall in each of those faults, and a node took 7 s to start. So the machine is the likely cause, but that is not shown.
It does show that a call which takes turns with plain sections needs about three times as many steps as they do.

Once calls took turns by age, the same command passed, with 26,074 calls and 1.01 s at worst. The machine did not stall in that run, so it does not show which of the two had been the cause.

## Open
These broke P6. The first three have been fixed since, and those 800 seeds pass ([executor](../decisions/executor.md#what-failed-and-our-wrong-guesses)); the last is open. They were found after calls had begun to take turns by age, when 1,000 `--calls` seeds passed, and 600 with `--cells`, 500 with `--wide` and 200 with `--upheavals`.
Of 800 more with `--regime one-at-a-time`, from 4000, four failed.

**An executor that cannot get a stamp keeps everybody's calls** (seed 4080, 2.03 s). It was cut from the root's leader and still reached the homes. So its sessions lived and it stayed their choice, while its
batch waited out the commit's timeout of 2 s. It should give way, and must then not be the next volunteer, which as the oldest epoch it would be.

**Calls that executors decline one after another** (seeds 4129, 4391 and 4523, 2.05 to 2.36 s). In each, calls share a few lines with plain sections, a node fails, and the executor has little memory. In two,
a second build's executor wants the same lines. Calls are declined throughout the wait. The cause has not been traced further.

**Turns by age do not yet end the starving.** Declined calls can freeze a busy line, so the limit of eight setbacks was taken out. The same 800 seeds then had ten failures in place of four, with up to 3.35 s and some
of them plain sections, and `--calls` seed 224 fails again, with 2.17 s. Letting an older call keep read-mostly lines too was tried with the limit in place, and did not help: five failed.

**Many callers beside plain sections on the same lines.** `holdfast chaos --nodes 6 --cells 3 --homes 6 --computes 3 --threads 4 --callers 64 --think-ms 2 --seed 2`, with the three faults of executors, `kill-gateway`,
`move-slots`, `kill-root` and `mayhem`, gave no wrong answer in 38,277 calls. But 640 sections took over 2 s, and one 7.5 s. In every two seconds some call took 0.9 s or more, where the median was about 0.1 s
and plain tries mostly stayed under 0.9 s. It grew worse when slots moved. The machine had a load of about 80, and did not stall.

It needs no cells. `holdfast chaos --faults kill-executor,pause-executor,cut-caller --callers 64` took 3.1 s at worst, at a load of over 130. With `--seed 1`, side by side at a load of about 200, it took 3.8 s after the
changes of [successors](../decisions/successors.md), and 4.4 s with only the first of them. The slow ones that we looked at were plain sections that lost four to seven times. The load was not the cause: see [sharing-lines](../decisions/sharing-lines.md).

## A reading in order to break them
The witness and its ledger, the sessions, the executor, the caller and the library were read by somebody who had written none of them. That found two wrong answers,
both in telling builds apart, and none in the protocol.

**A call ran with another build of its library, behind a stub.** In an executable with fixed addresses (`-fno-pie`), the address of a library's function is that of a stub in the executable. So only
the executable was hashed, and processes with two builds of the library ran each other's calls. A stub is now followed to the libraries that define its name. The test of two builds varied only the executable.

**So it did if two libraries without a build id differed only in a table.** Only their read-only segments were hashed, and a constant that holds a pointer lies in a writable one.
The file is now hashed too. One that is replaced between its loading and `hf_define` can still deceive that, so link with a build id.

**A test of the lapse did not stage what it said.** `nor_can_a_batch_that_was_sent_in_time_commit_it_later` holds a batch until the batch's own echo is old and its executor has given it up. Both homes
then refuse it, with the planted bug too. It does catch that bug, by the next batch, and the test that it replaced passed with the bug. A new test has a young batch, which only the witness refuses.

Followed on paper, with no result: a release, a recall or a revocation that crosses a batch; lines that a batch creates or adds to unread; a slot that moves under an executor; a call that is cancelled and
handed to the same session again; a closure, an acknowledgement and an early decision in each order across a failover; copies that share a serial; a forced witness; reuse of a block whose free was undone; a runner that wakes after it was left behind.

Left, and not reproduced:
- An executor that lives can answer a challenge for a batch whose caller has died. So a participant that is cut off from both the root and the witness may accept it later than 5 s after the death. It is still ordered before the fence.

## What is not covered
- The simulator has no heap, so its procedures allocate nothing. A hang is staged at the executor's port, without the library's watchdog.
- Its loads are light: at most 18 callers. It does not reach the long queues in which declined calls crowd an executor out.
- The model `view` was checked with up to three runs. With four runs and two ticks of the clocks it was stopped at 23 GB.
- In that model, orders arrive at once, so it lacks the race between a release and a prepare. Seeds have it.
