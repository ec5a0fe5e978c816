# A tester's check of spills, rot, spare parts and the limit on writes

The tester wrote none of [that code](../decisions/cold-pages.md). All ran on real processes, on four cores of a crowded machine, with the directories in memory. So the times say little.

## Method
Three nodes had limits of 48 or 64 MiB, and 48 to 96 MiB of data. To force spills, a node logged all that under a limit of 1 GiB, and was restarted with the small one.
Eight threads of a C++ program wrote, added and read. Each kept a copy of every confirmed change to its own blocks, and compared each read with that. Runs ended with a comparison of all blocks, mostly with a healthy node killed first.

No read was wrong, in over 250,000 operations. `holdfast chaos --cold --seed 68` passed with nine faults, among them damaged, full, old and empty disks, refused reads and mayhem: 54,971 tries committed, and the slowest section took 0.69 s.

## Promises
They are from [paging.md](../../crates/core/pages/paging.md), [repair.md](../../crates/core/replication/repair.md) and [backups.md](../../docs/operations/backups.md).

| promise | what was done | result |
|---|---|---|
| A kill in a spill loses nothing. | Kills in the first, second and third spill of four starts in a row. Two in a row with the replay first. All three nodes at once, in mid-spill. | Held. |
| A damaged spill is never served. | Spills had bytes overwritten, or were deleted, in both kinds of start. | Held. A running node started again by itself. One that replayed first exited: finding 1. |
| A full disk loses nothing. | It was filled during a spill, in both kinds of start. | Held. But the running replay did not wait, as the page said: finding 1. |
| No spill is left behind. | The files were counted after each of those runs. | Held: one checkpoint for each home. |
| A rotten page is never served, and is repaired. | Twice ten rounds under load. Each checkpoint of one, two or all nodes was overwritten in six places, cut in half or deleted. Three rounds of each ten also had a kill. | Held. |
| Only its replica is set aside. | The same. | **Broken**: finding 2. |
| A page comes back from a peer's checkpoint that was cut short. | It was damaged on two nodes, with later changes in the log. Once warm, and once cold. | Held. |
| That page is never of the wrong age. | The cut checkpoint had an older version of it. | Held: the home was `LOST`, and answered no read. The checksum that is asked for covers the page's number, time and bytes. |
| `backup --out` slows faster programs down, and ends. | The command was stopped and continued in turn. | Held: from 55 MiB/s to 1. |
| The limit ends with the backup, or soon after its command has died. | It was killed, and another was paused, just after it had set the limit. | Held: writers were slow for about 2 s. Finding 3 was found by reading. |
| A killed restore can be run again. | Two kills in a row, and a third run with a node down, into nodes with too little memory for the data. | Held, and all blocks were right. That the key is revoked was left to `kills_during_a_backup_and_a_restore_lose_nothing`. |
| A node keeps within `--memory-limit`. | `bench/tiers`, and `rewrite` with 625 threads. | **Broken**: finding 4. |

## Findings
1. A start whose spill failed said only that it had too little memory. It now names the disk. The page now says that a running replay may end in that way too. Test: `a_start_that_finds_no_room_for_a_spill_says_so_and_loses_nothing`.
2. [second-bad-page-restarts](../bugs/second-bad-page-restarts.md), open.
3. [limit-outlives-backup](../bugs/limit-outlives-backup.md), fixed.
4. [small-node-exceeds-limit](../bugs/small-node-exceeds-limit.md), reduced, and open.

By reading only: a `backup --out` whose file hangs keeps renewing its limit until it is killed.

## The tests that changed

| test | verdict |
|---|---|
| `a_backup_ends_beside_a_program_that_is_faster` | The new program is fair, since no limit could end the old test. But it renewed the limit itself, so nothing ran the command's code, and it threw the backup away. It now restores the file and demands one moment. `the_command_slows_a_faster_program_down_and_ends` does so through the command. |
| `settled_changes_take_no_more_however_often_their_lines_are_written` | **Was weaker.** Up to half a page now waits unmerged by design, and the test had stopped saying what a merge leaves. It demands the exact size after a merge again. |
