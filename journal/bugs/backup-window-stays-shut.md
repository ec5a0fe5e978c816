---
status: fixed
---
# backup-window-stays-shut: one stall kept a distant backup slow for good

**How it showed.** A backup ran 300 ms away from the cluster, on a wide link, beside a program that changed one word in random pages. The link stalled once, for 3 s or more, in the second pass.
From then on the backup fetched 512 pages a round trip, and took two to four times as long. With a `--memory-budget` of 2 MiB it ended as outrun after seven minutes. No byte was wrong.

**Found by.** A model that tested the fix for [backup-restore-narrow-link](backup-restore-narrow-link.md), on real processes. That fix caused it.

**Cause.** After the first pass, a step asks for one page for each 512 bytes of the window. But the window was told the bytes that came, here 64 for each page. So a full step looked like a link that carries an eighth of the window,
and the window grew only if a round trip took under 250 ms. Where a home lists pages that have not changed, nothing comes, and it did not grow at any distance.

**Fix.** A step counts each page that it has dealt with as it was guessed, or the bytes that came if those are more (`Try::scan`). One that has failed still counts as nothing. No format changed.

**Test.** `backups::a_distant_backup_regains_its_pace_though_each_page_yields_one_line` and `backups::so_does_one_whose_pages_yield_nothing`, in the simulator. They count the pages of each step.

On real processes, with three nodes on a crowded machine. The last column is one run each.

| case | before | after |
|---|---|---|
| 400 MiB, a stall of 3 s | 97 and 99 s | 40 s |
| 200 MiB, a stall of 12 s, a budget of 2 MiB | outrun after 433 and 455 s | 43 s |
| backup of 24 MiB at 10 Mbit/s | 59 s | 52 s |

**Cost.** On a narrow link, a long stretch of small changes now widens the window past what the link carries. By reading, if pages with large changes follow, one step can run out of time, and the window then starts afresh.
That takes a pass with more changes than the link carries within the timeout.
