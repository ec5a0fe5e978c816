# A tester's check of cold pages

The tester wrote none of [that code](../decisions/cold-pages.md). All ran on real processes, in unoptimised builds, on eight cores of a machine with a load of 150 to 270, with the directories in memory. So the times say little.

## Method
Three nodes with four homes, `--memory-limit 96MiB --memory-budget 32MiB`, and 3 to 4.8 times the data that fits warm. Twelve threads of a C++ program each kept a copy of every confirmed change to their own blocks.
They wrote, added, freed and allocated again, and compared each read with that copy. They also moved balance among shared words, checked the sums, and read through snapshots what they had since changed or freed.
A run ended with a comparison of all blocks, a backup, a restore into a new cluster with as little memory, and the same comparison there. One also had `bench rewrite --ledger` and `bench depots`. Chaos's checker saw no cold page.

No read, sum or snapshot was wrong, in over 300,000 operations.

## Promises
They are from [paging.md](../../crates/core/pages/paging.md), [room.md](../../crates/core/replication/room.md) and [testing/README.md](../../testing/README.md).

| promise | what was done | result |
|---|---|---|
| A kill costs no confirmed write, and a start needs no more memory than the node had. | Kills of one and of all, some just after a new file had appeared, with the replay first and deferred. A pause of 4 s. All restarted with 72 MiB. | Held. |
| A cold page that cannot be read is never served, and is repaired. | Under running nodes: bytes and blocks overwritten in every checkpoint of one, and of all three. Checkpoints cut in half, and deleted. The same damage to a stopped node. | Held. Each node started again by itself. With all three damaged a section took up to 3.9 s. |
| Old versions reach as far back as at a warm replica. | Over 7,000 snapshots. | Held. 16 had expired, in runs with kills. |
| Freed memory reads as zero. | Half of all new blocks were read first. | Held. |
| An empty or absent node catches up within its memory. | A wiped node. One that was away for 25 s. | Held, but for finding 1. |
| Cold data is moved, compared, backed up and restored. | `add`, `remove`, and a backup under load. | Held. No slot was moved on purpose. |
| A salvage loses nothing that its node had. | `force` on one idle node of three, a backup of that, and a restore. | Held. |
| A full disk loses nothing. | A file filled one disk, and then all three, with a restart meanwhile. | Held. Five sections got `HF_NO_SPACE`. |
| A full node takes overwrites. | One node counted as far too full. | Held. |
| `--memory-limit` is all that a node may use. | Its anonymous memory was sampled. | **Broken**: finding 1. |
| A disk that becomes slow keeps its data. | One node restarted, and measured its disk as slow. | **Broken**: finding 2. |

## Findings
1. [freed-memory-kept](../bugs/freed-memory-kept.md), fixed.
2. [restart-forgets-fast-disk](../bugs/restart-forgets-fast-disk.md), fixed.
3. Tests that fill a node's memory depended on the disk's speed, and chaos's `full-memory` wrote five times as much. A hidden option now decides the verdict. So no test on real processes checks the gauge's threshold, and no fault of chaos has cold pages.

After the fixes, one run restarted a node with a slow disk, and ended with the salvage. Nothing was refused. The nodes took up to 94 MiB under load, and the salvage 98.
`holdfast chaos --faults full-memory` passed on four nodes, and filled 325 MiB. An earlier run on six was stopped by the tester's time limit.

## The tests that changed with cold pages

| test | verdict |
|---|---|
| The simulator's `paging.rs` | As strict. Only its set-up changed, and it still counts each fault. |
| `--paging` | Stricter: pages really leave, and reads are spoilt. A page now goes cold only once a checkpoint has it, and the suite still demands as many faults. |
| `demand_agreement` | **Was weaker.** A digest is now missing if a page cannot be read, and replicas that all lacked one agreed. It now demands each. |
| `a_read_of_a_cold_page_keeps_its_claim` | As strict. |
| The store's two tests, which gave way to `cold_model.rs` | **Were weaker** in one point. The old one compared the lines' times, by which tries are validated without a read. The model compared only answers, once the page was warm. It now demands at each step that no time is earlier than in the warm store. Streams are compared by what they load, which is all that is promised. |
