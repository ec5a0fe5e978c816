# Backups and cold pages on 16 machines

**The questions,** which one machine cannot answer: do a folder's backup and restore grow with the machines, and are they 8 times as fast as `3d4daf35`'s?
And does data of which three copies exceed the nodes' memory go through a faulty run, with a disk for each node?

## Method
One draw of 16 virtual machines of 4 cores, with a node and 2 homes each. Their traffic goes through tunnels, with a round trip of 3 ms, and their hosts took up to 44% of the cores under load. Each figure is one run.

The machines had no folder in common, so they made one: MooseFS 3.0.117, with one copy of each file, a chunk server and a FUSE mount on every machine, and flushes on. It used the same disks, cores and network as the nodes.
`3d4daf35` wrote its file to the local disk of the command's machine. It had a quarter of the data, to save time, so the comparison is of rates.

## Backups
The backups ran beside `rewrite`, with 10,000 threads that never pause.

| | `3d4daf35`, 4 GiB | folder, 16 GiB | times as fast |
|---|---|---|---|
| backup | 26.0 s; 157 MiB/s | 13.7 s; 1,200 MiB/s | 7.6 |
| restore | 76.9 s; 53 MiB/s | 117 s; 140 MiB/s | 2.6 |

Beside the folder's backup, `rewrite` made 47,000 sections a second, and the slowest took 1.6 s. It was verified then, and on the restored cluster. An idle cluster with two thirds of its pages cold backed 12 GiB up in 9.5 s.
Fewer machines were not run, so the growth was not measured.

**Where the restore's time went.** About a fifth was the check, which read up to 750 MiB/s and then waited for the last machines. The rest wrote about 180 MiB/s, and the benchmark's own loader writes 250.
Each byte crosses the network twice to its followers, and twice more if its part is on another machine. If 750 MiB/s is all that the tunnels carry, the aim of 426 is out of reach here.
Many workers also had a single section of 1 MiB under way, which took 85 to 195 ms, while others had seven that took 150 to 250. See [the decision](../decisions/backup-folders.md#figures).

## Cold pages
12 GiB, so 2,304 MiB for each node, under `--memory-limit 1200MiB --memory-budget 64MiB`. 24.2 of the 36 GiB were cold. Twelve machines ran 625 threads each, which paused for 400 ms, and the other four were struck.

**The first load was refused,** as it should be: four disks measured 2,400 to 13,500 reads a second, and the rest 16,000 to 31,000. The nodes were then told to take the data regardless, so what follows is with disks that a node would not accept.

| fault, in a run of 120 s at 13,400 sections a second | slowest section | |
|---|---|---|
| power loss of one machine | 1.8 s | All its replicas voted 0.45 s after its start, and had replayed after 4.6 s. |
| kill of its neighbour, 5 s after that start | under 1 s | They voted after 0.57 s. |
| a cut of 10 s | 1.9 s | |
| a pause of 10 s | **2.6 s** | The failover took 1.4 s, since these machines stall. One home was then handed over again. |

The run was verified. Its p99 was 614 ms, and most seconds had a section of over 0.4 s. It was shorter than a faulty run should be, and struck no program.
Then all 16 lost power under full load. The cluster was healthy after 19 s, and the data was verified.

The nodes' peaks were 1,257 to 1,357 MiB, or 1.7 bytes for each byte, and so **up to 13% over their limit.** They now leave an eighth unused while pages are cold.
