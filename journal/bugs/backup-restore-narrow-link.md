---
status: fixed
---
# backup-restore-narrow-link: `backup` and `restore` never succeeded over a link of 20 Mbit/s

**How it showed.** The cluster was idle and healthy, and the command ran on a machine with a link of 8 to 20 Mbit/s. A backup of 24 MiB failed after a minute with "home 0 did not answer within the timeout".
A restore failed with "the commit's answer was lost", and left the cluster `RESTORING`. Running either again failed again.

**Found by.** A model that tested the operator's tools, on real processes.

**Cause.** Both had 16 MiB under way, whatever the link, with a timeout of 10 s. The backup kept nothing of a round that ran out of time, and asked for the same 16 MiB again. The restore's sixteen sections shared the link, and the first to run out of time ended it.

**Fix.** Both now have a window, which starts at 256 KiB and at most doubles with each step, up to the old size. It aims at what the link carries in a fifth of the timeout, and starts afresh after a timeout. Any size was correct before, and still is.
A restore also runs a section of pages up to three times. A run that was left in doubt can commit only within its pass, and with the same bytes, by the guard that [copies](../decisions/copies.md) of a restore already needed. No format changed.

**Test.** `starved::a_backup_crosses_a_narrow_link` in the simulator, where the link is narrow from the start, or becomes so. The simulator does not run the restore's own code. On real nodes, `slow_sections_are_sent_one_at_a_time` and
`a_section_that_has_timed_out_is_run_again_but_not_for_ever`, in `crates/holdfast/src/backup/restore.rs`, stage the slowness and the timeout directly.

On real processes: three nodes and six homes, with `tc tbf` on the command's link. The machine was crowded, and each row is one run.

| command | link | its queue | data | took | the link carried |
|---|---|---|---|---|---|
| backup | 3 Mbit/s | 50 ms | 12 MiB | 81 s | 29 MiB |
| | 10 Mbit/s | 50 ms | 24 MiB | 59 s | 70 MiB |
| | 20 Mbit/s | 1 s | 48 MiB | 22 s | 51 MiB |
| restore | 3 Mbit/s | 50 ms | 12 MiB | 38 s | 13 MiB |
| | 10 Mbit/s | 50 ms | 24 MiB | 31 s | 35 MiB |
| | 20 Mbit/s | 1 s | 48 MiB | 41 s | 92 MiB |
| | 50 Mbit/s | 50 ms | 96 MiB | 38 s | 213 MiB |

In further runs of each command the restored space was compared with the original, and was the same: at 1,000 and at 10 Mbit/s, and over a link that fell from 200 to 10 Mbit/s after 2.5 s.

**Cost.** Three restores of 96 MiB over a quick link took 8 to 26 s on that machine, and three beside them with the old fixed size 13 to 20 s. So any loss there is lost in the noise. A backup takes about five more round trips to reach its full rate. Where a step takes over 2 s for another reason than the link, such as a disk that crawls, both have less under way than they could.
A restore sends a second section of 1 MiB only if two fit its window. So by arithmetic it stays at one at a time while each takes over 1 s.
The first version also [kept a distant backup slow](backup-window-stays-shut.md) after one stall.
A restore that has lost a home gives up after three timeouts, where it took one.

## What is left
A narrow link still carries much of the data twice or three times. That was not traced, and is presumably the transport's [copies](narrow-link-repeats-reads.md#what-is-left).
A restore's section is one record of the file, of up to 1 MiB, so by arithmetic it cannot cross a link of about 1 Mbit/s or less. Nothing under 3 Mbit/s was tried.
