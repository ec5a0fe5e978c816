# Plain sections and an executor starved each other of read-mostly lines

## The problem
`holdfast chaos --seed 1 --seconds 40 --faults kill-executor,pause-executor,cut-caller --callers 64` had plain sections of 3 to 4 s, which breaks P6. We first put that down to a load average of over 130. **That guess was wrong:**
it also failed at 69, and long after each fault had been dealt with.

We added up the slow log by line. A slow call spent 860 of its 950 ms on the 16 *quiet* registers, which many sections read and few write. So did a slow plain section, for 770 of 1,150 ms.

## What was wrong
| cause | how we knew | cure | test in `calls::sharing` |
|---|---|---|---|
| Once a call had written a line, the executor remembered that for ever, and never shared it again. So each plain reader recalled it, and the next call missed it. | The sums above | It goes by what calls did during the line's last stay. | `a_line_that_a_call_once_wrote_is_shared_again_when_calls_only_read_it` |
| A younger call could take a line from a section whose turn had come. The section lost the try for which it had queued. | Twice in 300 ms, in seed 4573 of `--calls --regime one-at-a-time` | A fetch waits for an older section's turn, if the home will hear when that ends. | `a_younger_call_does_not_take_a_line_from_a_section_that_has_queued_for_its_turn` |
| A section that waited for a line that an older call kept was not queued, so it kept its turns. The call could be waiting behind one of those, until it lapsed. | Many waits of about 250 ms, and reading the code | The executor says at once that it keeps a line, and the home queues those who wait. | `a_section_that_waits_for_a_line_which_an_older_call_keeps_is_queued` |

Each test fails without the cures. The earlier ones had lines that calls always write or never do, and one rival at a time.

## Options
The first cure did the work. The other two made no difference here that we could measure, and stay because each mends a breach of the order by age.
Four such runs shared the machine at a time, at a load of 90 to 115, so all are overloaded. Each row is one run.

| | sections over 2 s | slowest | calls |
|---|---|---|---|
| none of the cures | 676 | 4.7 s | 22,600 |
| the second and third | 644 | 4.8 s | 21,300 |
| only the first, but a line is still taken for written on the stay after a write | 52 | 3.0 s | 30,000 |
| the same, and the other two | 38 | 2.8 s | 30,600 |
| all three, and a call that ends lets the others about its address run past a common miss | 33 | 2.7 s | 30,400 |
| all three, and a section claims after two losses even if it was queued | 6 | 2.2 s | 32,100 |
| all three, and both of those | 64 | 3.5 s | 30,700 |

With two runs at a time:

| | load | sections over 2 s | slowest | calls |
|---|---|---|---|---|
| before, in a release build | 69 | 66 | 2.9 s | 46,500 |
| all three, beside that | 68 | 0 | 1.8 s | 98,500 |
| all three | 90 | 1, a call | 2.06 s | 47,600 |
| all three, beside builds and tests instead | 91 | 11 | 2.25 s | 41,000 |
| all three, and claims after two losses, in three runs | 77 to 90 | 0 | 1.5 to 1.7 s | 51,600 to 115,500 |

Claiming after two losses looks good in most runs. It was left out, since it changes every plain section on a busy line, and [fair waiting](fair-waiting.md) has not been measured with it.

## Open
- **There is little slack, and at a load of 90 the run still fails.** A section still queues behind all older calls, and may then lose several tries.
- **Seed 4573 of `--calls --regime one-at-a-time` still breaks P6,** with 2.03 s where it had 2.76 s. It is the only one of the 600 from 4000, and it failed with every option that we tried on it. Its plain threads all fight over registers that span three homes,
  while four leaders change. A try that is queued at one home gives up its turns at the others, so each section wastes a try before it claims, and the line serves only a few a second.
