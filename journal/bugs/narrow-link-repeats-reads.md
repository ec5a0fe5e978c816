---
status: open
kind: crashes
summary: A read that needs half its timeout to cross a narrow link may run out of time, if that link's queue overflows. The lost packets pass for a bad link, so the answer is sent more than once.
workaround: Raise the timeout, or read less at once.
tests: [`a_large_answer_is_sent_once_over_a_link_whose_queue_overflows`](../../crates/io/transport/src/tests/narrow.rs)
---
# narrow-link-repeats-reads: repeated reads filled a narrow link

**How it showed.** A section writes 768 KiB over a link of 300 KB/s, and loses on one of those lines. Its retry ended in `HF_UNAVAILABLE` after 10 s, with no fault anywhere. So did plain reads that the link could carry in half that time.

**Found by.** Not recorded. It showed in the simulator, and was then staged on real processes.

**Cause.** There were three, and each hid the next.

1. The retry claims the lines that it writes by reading them, which takes the link 2.6 s. The program asked again before the first answer had come, or between two. The nodes answered each time in full, and the copies queued in front of all else.
2. With that mended, the section lost for ever. While the answers are on their way the homes seem silent, so the try gives up its claims. The last resort for such a section was only for a process that limps,
   and this one's stamps are quick, since it asks for them when the link is idle.
3. With that mended too, it still lost for ever on a real link with a long queue. Its renewals stopped reaching the home 0.4 s into the download, and its claims lapsed. Presumably the kernel was waiting for acknowledgements that queued behind the answers.

**Fix.** A read of a page or more, or a backup's scan, is repeated only once its home has answered a later request. A peek at one byte serves as that. A section that has been losing for a minute is starved whether or not its process limps.
A starved section's claims last until their bound without further word, as a large commit's do. No format changed.

**Test.** In the simulator's `starved.rs`: `a_large_answer_crosses_a_narrow_link_once` for the first, `a_large_section_that_has_lost_commits_over_a_narrow_link` and `a_section_that_reads_much_over_a_narrow_link_gets_past_a_quick_one` for the second,
and `a_starved_section_keeps_its_claims_while_its_renewals_are_held_up` for the third. `a_large_read_that_is_lost_is_asked_again` and `but_a_starved_section_loses_them_with_its_fence` guard the cost.

On real processes: three nodes and six homes, each node and the program in its own network namespace, and `tc tbf` on the program's link. The machine was crowded, and each cell is one run.

| 768 KiB | link | its queue | before | now |
|---|---|---|---|---|
| written, beside a program that writes one of the lines | 300 KB/s | 32 MB | `HF_UNAVAILABLE` | commits after 94 s, in 17 tries |
| | 300 KB/s | 64 KB | `HF_UNAVAILABLE` | after 97 s, in 14 |
| read four times | 300 or 150 KB/s | 32 MB | as quick as the link | the same |
| | 300 KB/s | 64 KB | up to 8.3 s; the link carried 7.0 MiB for 3 | up to 6.1 s; 4.6 MiB |
| | 150 KB/s | 64 KB | three end in `HF_UNAVAILABLE` | one does |

**Cost.** A large question that was really lost is repeated one round trip and 25 ms later than before, or 400 ms more if the peek is lost too. A new leader is asked at once, as before.
Such a section takes over a minute, and the others on its lines wait during its last tries, for as long as each takes. A section that has been losing for a minute holds its claims until their bound if one of its homes is lost,
and until the fence, 3 s, if its program is paused or cut off. Those were 0.4 s and 0.6 s. At a lost home such waits [added up](retries-at-lost-home-block-line.md), so the tries after the first now claim nothing there.

## What is left
Where the link's queue overflows, the transport takes the lost packets for a bad link. It opens [hedged connections](../decisions/lost-packets.md), which carry copies, and it may replace a connection that the others have starved for 0.8 s.
So a read can take twice what the link needs. No fix was tried: both cure faults that are more common.

The simulator has neither TCP nor the transport, where the cause lies. So the transport's `a_large_answer_is_sent_once_over_a_link_whose_queue_overflows` makes a real link of 300 KB/s with a queue of four packets, and counts bytes, not seconds.
It demands that each of 20 answers of 256 KiB costs at most a quarter more, and is expected to fail. The second answer was too dear in each of 80 runs, with BBR and with CUBIC, at a load average of 300. In six others it cost 1.3 to 2.0 times its size.
