# Refilling an empty disk

**The problem.** A node took one home's copy at a time, at 70 MiB/s. That pace was [chosen](slow-machines.md#the-last-few-sections) for the slowest network that we had met, where 150 MiB/s on top of its load stalled the sender's links.
So 12 GiB took three minutes on any network, and for that long each of the node's groups could bear no other failure.

## The options
| | |
|---|---|
| a higher fixed pace | Not built: it is what failed before. |
| a controller that probes for the network's rate | Not built. It has to make a queue in order to find the limit, and the commits wait in that queue. |
| **several senders** | The limit was each sender's network. An empty replica has no old state to keep beside the new one, so the node can take up to three copies, each from another machine. |
| **a part whenever none is on its way** | Beside the steady pace, and up to a checkpoint's 400 MiB/s. It queues one part at most, and slows by itself when either loop, the network or the disk is busy. It has no state to tune. |

With three copies, the receiver's own link can fill, and their windows of 2 MiB then all queue there. So the receiver now names each window, and gives the second and third copy three parts. That bound is reasoned, and was not timed by itself.

## Figures
`bench/catch-up --steps refill`, with three nodes and 12 homes in memory-backed directories. Every run was verified.

On three shared cores, with 1 GiB and 2,000 sections a second, before the smaller windows:

| | refill, s | p99, ms | slowest, ms |
|---|---|---|---|
| before | 15.8, 17.0, 16.6 | 22 to 24 | 67 |
| both changes | 5.6, 5.6, 5.5 | 26 and 28 | 97 |
| both, links of 1,600 Mbit/s | 8.0 | 35 | 67 |

The first 5.6 s is from the node's log, since that run's report was not kept.

On a quiet machine, with 1 GiB and 5,000 sections a second. The four ran side by side, on eight cores each:

| | refill, s | p99, ms | slowest, ms |
|---|---|---|---|
| several senders alone | 8.4, 8.4, 8.4 | 24 to 27 | 90 |
| a part whenever none is on its way, alone | 9.2, 8.5, 9.4 | 18 to 23 | 71 |
| both | 4.8, 4.8, 4.5 | 20 to 22 | 47 |
| both, links of 1,600 Mbit/s | 6.9, 6.7, 6.9 | 24 to 32 | 143 |

The old code's turns there gave no figure. We had picked a commit whose script still ran `heap` beside the loader, which cannot be verified. Its pace alone needs 14.6 s for 1 GiB.

A full link bounds the gain: at 1,000 Mbit/s, 512 MiB took 5.5 s on the shared cores, against over 9 s before.

## A node with 12 GiB
One run on 32 cores, in memory-backed directories, at 15,000 sections a second:

    bench/catch-up --data 12GiB --log-limit 4GiB --steps checkpoint restart refill --rate 15000 --threads 400 --seconds 170

The data was written in 93 s, and the slowest section beside that took 162 ms. A restart took 9.3 s, of which the replay was 8.6. The empty disk was full in 29.5 s, or 437 MB/s.
Through checkpoints, restart and refill, p99 was 12 ms and the slowest section took 135 ms. A node's memory peaked at 14.5 GiB. Nothing needed changing for this size. A real disk of this size was not tried.

## The copy that crawled
The simulator's `--calls --trusted --replay 882223035` had a home wait 15 s for a copy, which was put down to lost packets. The trace showed something else: that network *reorders*, and the follower dropped each part that had overtaken another.
Each time, the leader waited half a second before it sent the window again, so the copy gained about three parts in that time. The follower now keeps early parts. A real link keeps its order, so only the simulator met this.
