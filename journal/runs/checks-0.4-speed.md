# Checks of 0.4: adaptive logs, cells, witnesses and kept layouts

A model that wrote none of the code checked `36d7f35e`. **No answer was wrong and nothing was lost.** One chaos run missed the 2 s, and one changed case is weaker than it was.

## [Logs that follow the disk](../decisions/short-logs.md)
`bench/box` ran on a quiet virtual machine of 32 cores and its real disk, without a profile, once each. Every run verified. Rates are thousands of sections a second.

| run | | rate | p99, ms | slowest, s | most on disk, GiB |
|---|---|---|---|---|---|
| 20 s | `3d4daf35` | 43.5 | 40 | 0.16 | 9.5 |
| | now | 62.0 | 20 | 0.05 | 7.6 |
| `--faults kills`, 40 s | `3d4daf35` | 44.7 | 41 | 0.26 | 9.6 |
| | now | 59.9 | 20 | 0.13 | 7.6 |
| `--faults faulty`, 175 s | now | 57.9 | 20 | 0.81 | 7.8 |

After the kill, the cut and the pause, the rate was back at 58 or more about 10 s after the node's return. The files never grew much, so **the way back from an outgrown cache still has only unit tests.**

Three nodes with 160 MiB of data shared a tmpfs behind [a narrow queue](../trials/narrow-disk.c), on a crowded machine. A node and a program were killed and restarted. Every run verified, and no section took over 0.5 s.

| the disk, MiB | MB a second | threads | most used, MiB | |
|---|---|---|---|---|
| 4,000 | 100 | 200 | 1,942 | Limits reached four times the data. The logs were still growing at the end, after 70 s. |
| 1,700 | 100 | 200 | 1,429 | The disk's room stopped them. |
| 4,000 | 60 | 64 | 1,338 | The logs stayed short for 150 s, beside compilers. With no faults and fewer of those, they grew. Not traced. |
| 1,400 and 900 | 60 | 64 | 1,140 and 823 | |

By its formula `init` asks for about 3,900 MiB, or 1,950 at the least. A log's limit is cut to its share of the free room whatever its length, so growing cannot fill a disk.

## Cells
These ran on four cores of a machine whose load was over 100 on 32, beside compilers.

| run | result |
|---|---|
| chaos, 9 nodes in 3 cells: each fault of gateways and relays, a cut link of the grid, a paused cell, a late leader, a restart of all, and mayhem | Passed, with 87,885 commits. The slowest section took 1.5 s. |
| chaos, 27 nodes in a cube: five of those faults | Saved, one order and true outcomes held, with 25,764 commits. **It failed the 2 s twice:** 2.37 s in the first seconds, with no fault, and 2.01 s as a cut relay came back. [Later runs](../bugs/calls-through-slow-cells.md#on-real-processes) missed it too. |
| `--hot-homes` in cells, offered twenty times what it could do, with kills | Verified. No home stood still for over 0.16 s. |
| `--hot-homes --zipf 0.9` in cells, 2,000 threads | Verified. No home stood still for over 0.08 s. Half of the sections took over 2.5 s, at 1,200 a second. |

    holdfast chaos --nodes 27 --cells 3 --homes 27 --threads 4 --computes 3 --ballast-mib 8 --seed 42 --faults calm,kill-relay,cut-grid-link,kill-gateway,cut-relay,pause-gateway

The homes for over 128 machines were only read. We did not look at whether these runs reached the timetable, on which probes are shared.

## A witness that a pinned page has shown
A destroyed array cannot pass for live by it. Only a read-only try pins pages, its snapshot does not move, and the next try forgets what it remembered. The slower path remembered the same thing from the same bytes.
A new test destroys an array between two tries of one section: `a_seal_that_a_read_only_try_has_seen_counts_for_that_try_and_that_array_alone`.

## [Layouts that outlive their roots](../bugs/spare-bytes-outlive-their-root.md)
They survive a backup into a cluster of another shape, and stay out of `allocations`: `a_field_whose_root_is_gone_keeps_its_meaning_through_a_backup`. The rest is from reading.

- Each distinct layout is kept once, so the leak is a block and a root for each version of a type.
- A backup's count of roots includes those and the hidden mark. `holdfast roots` lists neither.
- One gap is like that of bytes from a file. A root whose layout has no spare bytes left is removed, in a space that has never stored any, while an old build holds a copy in its own memory and stores it later. That copy's fields have no record.

## The case `robbed-leader-hands-over` is weaker
Its demands are the same, but its set-up now takes away the condition under which it failed. The product's promise had narrowed, and the case was narrowed to fit. It is as strict as before only for nodes that have their cores.
`peers.md` told of the exception, but the changelog still made the whole promise, and no bug or test had the rest. That is now [robbed-among-crowded](../bugs/robbed-among-crowded.md), with an expected failure.
