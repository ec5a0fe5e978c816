# Second readings of the fixes
Someone who had not written them tried to break the fixes of each area. This entry has what they tried, and what they left out. Each bug that they found has a file of its own,
and their verdicts on changed tests are in [checks](checks.md#the-last-rounds-changed-tests).

## Dismissal, recovery elections and the operator's word
- **Fresh seeds.** Before the fixes below: 2,500 each of `--wide`, `--upheavals`, `--repairs` and `--old-disks`. No wrong answer; one stayed down (`unnamed-wait`). After: 3,500 each of `--upheavals` and `--rot`, none failed.
- **An operator who only follows `status`.** 3,000 random outages of 2 to 8 nodes (dark, restarted, empty and unreadable ones, some in mid-move), by a script that was not kept. No good disk was awaited, and no write was lost beside one bad disk. One advice could not help (`unnamed-wait`). The last 1,600 ran after the fix, and all passed.
- **The ended admission.** It is no dismissal: it excuses no vote. Two old disks that were imaged while it was ended still wait for the third, and so does a given-up node that never stopped. By reading the transport, only a closed link or a refused dial leads to it, and never silence. But it has two prices, below.
- **Tests that had not been seen to fail.** Both fail on `b30b8ef7`: L4's with two leaders in a term, and that of `replace-trusts`, where the root goes on after a plain `replace`.
- **The claims of impossibility** now have their second run, which demands progress: `absentees::a_node_that_only_slept_goes_on_with_those_that_restarted_meanwhile`.
  - A pair cannot simply wait. With an old disk, the second run is a pause and a plain restart with no bad disk, which must go on. With an empty one, `unasked-partner` demands progress. So W1 stays.
  - Three nodes with an old disk: the claim holds for the same reason. That the empty form was fixed was not wholly true.

**Not reviewed.**
The model; a real firewall (the rejection is simulated); chaos, the recorder and the cases were not run again. Of the simulator's suite only `absentees::`, `identity::`, two of `disks::` and the seeds of `hundreds_of_seeds_*` were run after the fix, and 21 tests of the commands.

## Founding, the model of recovery, and starved sections
**On real processes.** These held:
- 884 first starts of 1 to 7 nodes, each killed one to three times, at random or as the first marker appeared. All became healthy. So did 208 runs of `holdfast up`, half of them after one that was cut short.
- `up` twice at once, `down` twice, `down` in a copied folder, `up` on emptied directories, and the cluster file inside `--dir`.
- A first start with one read-only folder. It waits, as designed, and `status` and the log say why; `--first-start` on that node ends the wait. `status` begins with `LOST` there, which is harsher than the truth.
- Cold copies of all directories after restarts. After a `replace` they rightly wait, and a salvage of them yields a backup.
- The README's example, the demo, `bench/box` and `bench/fleet` (twice on the same data), all with debug builds.

**The narrowed property (L15)** is sound. Only a term with a single entry can be forgotten, since any entry that another builds on counts as a trace. A late message that nobody would take now can never be taken, since a term falls only with a new incarnation. With the narrowing switched off, its test fails with "a term has one leader". It was not staged on the code.

**The claims of impossibility** stand, all five. In each, progress in the harmless run is promised: after a power loss, at the first start, or with a live majority. Two pairs were not quite alike, and now are (see the table). Two partial cures are untried, and the journal names both: a second root replica on two nodes with `--replicas 1`, and a hypervisor's generation id.

**Time.** All the model's tests take 57 s on a loaded machine, and 3.5 CPU minutes. The new ones add 4 s.

**Starved sections.** Both commits were read, and attacked in the simulator. Nothing broke, and the attacks were not kept as tests.
- Half-blind writes across two pages, in the other order, and mixed with adds: 0.7 s at most.
- Readers of up to eight counters among adders and blind writers: 1.4 s at most.
- 2 to 32 threads that read over a narrow link: no read failed, and the slowest took 5.4 s, where the link needs 2.9 s.
- A program that is paused in its upload: others waited 0.75 s, and 1.25 s once its bound had grown.
- Leaders that are 0.2 to 1.5 s late, and hand-backs among nodes that are all 0.1 to 0.45 s late: the same times with and without the cap of 1 s.

**Not reviewed.**
- The unit under systemd itself, and foreign addresses beyond a reading and their own test.
- The long walks without the three remaining spare rules were stopped after 12 of their 27 scopes, which found nothing. The other long tests were not run.
- After the change to `status`, 724 of the simulator's tests and 11 of its 14 tests of seeds passed. The plain, wide and calls sweeps ran out of time, and `planted`, `starved`, `limping`, `calls`, `open` and `scale` were not run. Storms choose when to give the operator's word by that same advice, so the full CI must confirm it.
- add-beside-calls, call-many-blocks and slow-procedure were only read.

## The log's end
- **Reported before recorded.** By reading: only `Log::account` reports a frame or tells the keeper, and it follows the record's flush. A start flushes and records a frame that it finds before the node runs. No other path was found.
- **Plain power losses and kills.** 20,000 disks with 30 incarnations each, most of which end within their start or first frames; a fifth on a file system that refuses even to overwrite. No flushed batch was lost, no group was damaged, and no end was unknown, once the disk's first log had begun. 300 of them are now a test. 8,000 cases of the older property test, and 150,000 fresh histories with zeros and faults of the record, passed too.
- **Old and swapped slots.** Every pair of versions that the slots had in 24 flushes, in either file, over intact frames: the last entry is always found, or the end is unknown.
- **Full disks.** A base is recorded at every distance from the slots' ends. A record that must grow by more than its headroom waits, and goes on when there is room.
- **Short reads and recycled segments** were read, not staged.
- **Thirteen faults planted in storage.** Eight were caught. Five passed every test of crashes, damage, ends and histories: outdated copies left in a slot, no check of the gap between logs, an earlier log's record deleted too early, no headroom, and no frame after a doubt ends. Each now has a test in `ends` that fails with it.
- `planted::` passes (with `SkippedFlush`), as do the simulator's `disks::` and the 22 tests of disks on real processes.

**Not reviewed.**
Speed, also with hundreds of replicas. The fuzz targets and testing/mutants were not run. The cases were not run again, nor the simulator's suite beyond `disks::`, the puppets' candidates and `planted::` (which ran before the two fixes). The carry-over from format 17 was not repeated. No real power loss or real file system that copies on write.

## Salvage and backups
On real processes, by the lines of running.md. After each salvage every original file and marker had the same bytes and time, and the restored space was compared page by page.

| tried | result |
|---|---|
| A lost root; lost homes of seven nodes, with and without empty stand-ins; three salvages in a row | All data came back |
| Nine nodes in three cells, with three and with six gone | All data |
| In mid-`replace`, from old and from new nodes, also under the file from before; after it, beside a removed node | All data. If only added nodes are left, the file must list them (now documented) |
| A flipped bit in the only log, in all three, and in two at different places; spoiled end records and notes; read errors (injected) | No wrong page. The only log is used up to its first damaged entry, and the rest reads as zero (now documented) |
| Two salvages at once, one node started twice, a salvage of a salvage's copy, `give-up` and `add` in a salvage | They never mix, and no original changes |
| A salvage beside the running cluster | A running node's directory is refused. The cluster kept its writes, a program was refused, and the copy was void once the real node had started |
| `force --out` and `backup --out` at links, dangling links; `backup --out` at a marker and a note | Refused. `backup` does replace an empty file (now documented). `init --out` renames the old file |
| 414 ways to cut the mark out of a salvaged backup | None passes `--check` |
| A disputed home (simulator) | It is salvaged without the wrong node: new test, and a line in the guide |
| `--forces` and `--histories`, 750 seeds each from 810000 | None failed. Two larger sweeps ran out of their time on a busy machine, with no result |

No write was acknowledged in a salvage, and no real node obeyed an order.

**Seen to fail without the fix.** forgotten-order-takes-slots (L27): both its tests, with the early resumption put back. half-restored-cluster-opened (L31): its test did not stage the bug, since the survivor had heard of the restore.
The new `an_order_to_force_the_root_on_opens_no_half_restored_cluster` does, and fails with "a program was let in" when real nodes obey.

**Not reviewed.**
- `planted::` and the simulator's whole suite were not run. Of the four sharpened tests, only nor_does_it... was seen to fail under a mutation.
- A disputed home on real processes, a full `--copy-to`, several machines, and calls sent to a salvage.
- The changed tests of the backup's own fixes (null roots, locks, cuts of the file) were run, but not read.

## What programs link
- **Flaky tests.** The 18 new tests of the C and C++ interfaces ran four times as they are. Their 13 cases with several processes ran 765 times, partly at the lowest priority, on a machine with a load of 40 to 100. None failed.
  They then ran with their processes or their node paused for 1.3 s at random, which found one flaky test (below). After its fix 115 such runs passed. Five earlier runs with pauses had lost a process silently; the two whose signal is known had SIGHUP, which the pausing itself brings about, and none did once that was ignored.
  The one repeat that had not ended in 180 s was not reproduced, so its cause is not shown. The slowest case under load is the one that was since shortened fivefold (12 s now), and the flaky test waits 60 s.
- **Saved pointers.** 25 ordinary bodies at three sets of options: views, smart pointers, `std::function`, containers, tuples, empty optionals, variants, tagged and end pointers.
- **Other users of the library.** Python by ctypes with 12 threads of calls, loaded locally and globally: right. The guide's tickets under the address sanitizer: right. Under the thread sanitizer the answers are right, with reports of races inside the uninstrumented library, which were not looked into.
  The guides' examples, bench/linked and examples/freight pass their tests.
- **Read only:** `detail::Copies`, the exits, the procedures' ids.

**Not reviewed.**
The map's salt, the Rust interface (`commit-in-run`, `plain!`), build_id.rs, the pass's own changes, coroutines with `Ptr`. No sweep of seeds and no chaos run followed the change to calls, and the simulator's `disks::pairs` were left out of its last run.
In that run 850 passed, and `hundreds_of_seeds_pass_and_cover_every_kind_of_event` failed at seed 1056, which failed in the same way before this change.

## Copies, checksums in memory, and links
- **The record layer holds, and is unchanged** (by reading). The nonce is GHASH and then the block cipher, as GCM-SIV makes its tag, so it is a pseudorandom function. Its key is drawn for the connection and serves nothing else. It covers the text, its type and length, and 96 bits of the last tag. The chain of tags stops replay, reordering and splicing, across key updates too. Cutting a stream short only loses whole messages, and hedges carry whole frames. HMAC would be plainer, but takes SHA-256 over every byte (not measured). No test noticed if the cipher step was taken out, which gives the hash's key away: `nonces_are_no_linear_function_of_the_texts` now does.
- **The handshake holds** for a copied dialler (by reading), but only because a failed one sends no alert, which would have the nonce of the other copy's flight. A comment now says so; no test does.
- **Pages** (by reading): bytes and sums are private to one type, so no path can write without summing. Partial writes, checkpoints, copies and repairs check first.
- **Ids, tags, salts, `RuleOut`, `LastOrder`** (by reading): nothing found. Many salts do not overrun a message, since the books go in chunks.
- **The crawl rule** (by reading): an idle link and whole messages are safe. A link under 5 KB/s in mid-message is replaced again and again, as the author recorded.
- The fuzzers compile (`cargo check`); they were not run.

**Not reviewed.**
- No case was rerun on real processes, and no cost was measured.
- The five `two_places_on_each_disk_*` tests passed just before a last one-line change to disputes, and were not run after it.
- The changes to the `--copies` oracle, the ids' encoding, places for commands under load, a disputed leader beside moves of slots, many programs on one narrow link, and a node whose machine is copied with its random generator.

## Reads in real time, fences, and lost homes
- **Old states, by reading only.** Retries, cached lines, extras, prefetches, waits for a change, confirmations, an executor's first runs, a relay's stamps, deposed leaders. Nothing found. All that a writing try reads passes `ReadSet::join`, which starts at its stamp. Only `glance` and the allocator's `peek` go round that, and they are hints. A call runs only after `Queue::admit`.
- **Pauses of 10 s, staged.** With the program's clock running, the fix holds. With it standing still, two ways got through (below).
- **The argument that late-fenced-write has no cure within 5 s** was wrong for a live program. It added the 3 s that a prepare lives to the 3 s of silence, and they can be the same 3 s. It is right for a home whose clock stands still; the proof is in the bug's file.
- **Healthy sections that fail, by reading only.** None beyond the recorded costs.
- **Calls beside a lost home, by reading only.** Nothing found.

**Not reviewed.**
- The simulator's suite ran without `disks::` and `scale::`, just before the last commits of others were merged. Those two ran only on an earlier form of the fix. All passed but seed 284 (above) and `--calls` seed 161, which passes with the fix to `status` that has since landed. Those two tests were not rerun whole on the merged code.
- No real process was run with these fixes: no case, no chaos, no narrow link. No sweep of fresh seeds. The models were not changed.
- The allocator while the root is away, and mixing under load, were read and not run. The oracle's changes and the golden trace were not read.
- `note_touch` under a deposed leader of the root was not staged.

## Memory, room and copies
All were made in the simulator. No lost data and no wrong answer was found.
- **A node within its limits that is refused at its start.** 160 random runs, on three homes and a budget of 1 MiB: growth up to the limit, large frees, power losses of one node and of all, a second loss during the start, and bad bits in checkpoints. No start was refused, no write failed but for want of room, and the replicas agreed at the end. The runs were not kept as a test.
- **Read, and not staged:**
  - A refused peak never reaches Raft, so it is not acknowledged. The leader trims only what it has applied and flushed.
  - A dropped draft leaves the files alone, and the replica still names their last commit and last entry in an election.
  - A checkpoint before the root has answered saves only what is applied, and a damaged replica writes none.
  - An unnamed checkpoint is still kept whenever the log's end is in doubt.
  - Every change of a page at a start passes the ration, and a start that has dropped a write makes no node.
  - A call that is declined for want of room is closed through the log, behind any prepared batch. The early poll acknowledges only results that have arrived.
  - A voter without room is replaced by the usual swap.

**Not reviewed.**
- Nothing ran on real processes: not the cases, not the allocator's probe under a hard limit, not chaos.
- The tests of the three issues that were left open were only read. The new tests of the first fixes were not checked again by taking those fixes out.
- The simulator's whole suite passed with the three fixes above, but no sweep of fresh seeds followed.

## What the second readings changed
By reading, unless it says staged. No lost write, wrong answer or new hang was found.
- **The caller's count of executors.** Exactly-once holds. Only the session that has a call may return it, and a held or taken call has none. A decline goes through the log and waits behind a prepared batch, also under a new leader. Lost, repeated and late `Outlived`s, a new connection to the same leader, and a superseded executor that ends all converge. Staged: a caller that is deaf for 1.5 to 4 s (found, below).
- **Disputes.** The word reaches a new leader before it serves. A disputed follower's digests still travel, with the answers to heartbeats, which load does not suppress. A page that only the leader holds yet gives the same digest on all.
- **Spoilt entries.** The node's only reader of the log checks them on all three ways. A repair and a loan check too.
- **End records.** The scrubber cannot take a record that is being written for an old one, since the log holds the recorder meanwhile. A segment's end that is torn, beside a whole first frame of the next, is no hole.
- **`status` of waits, markers, `up`, salvage's paths, fetches' ages, subtractions and dropped drafts:** nothing found.
- **Prepares that wait for an answered beat.** No commit is left waiting once a beat is answered.
- **Reads that are queued at a tick.** Looking again prolongs no claim, and gives no dismissed read a place. It costs the square of the number of shared readers that wait at one page, at each tick; that was not measured.
- **C++:** the watch's table is never searched while empty or full, and a free drops only its own block's notes.
- **Collections of layout 1.** The hash and its seeds are the former release's at every depth, also through a split. The test makes its map by changing a handle's version; no backup of the former release was read.

**Not reviewed.**
Nothing ran on real processes, and no C++ was built. After the fix, the simulator's `calls::`, `seeds_with_calls_pass` and `hundreds_of_seeds_*` passed (89 tests); the rest of its suite and `planted::` were not run. The verdicts are from the diffs, but for the first row and the fourth.

## The last changes
By reading, unless it says staged. No lost write, wrong answer, lost claim or starvation was found.
- **Reads that are queued at a tick.** Those at the front were tried at each tick already, so the oldest section loses nothing new. Looking again prolongs no claim. Staged: 3,840 and 8,000 sections behind two locks in doubt on one page. Each commits in its first try once the locks go, but see below.
- **Fetches' ages.** No call has ticket 0, and an urge can only make a fetch older.
- **Held calls.** One is handed out only after a sending with a young echo. It ends by a withdrawal, a commit or the fence, and counts toward the bound on waiting bytes.
- **Subtractions and drafts.** Zeroing whole pages needs no credit, and a free that lacks credit is told to try again, never `HF_NO_SPACE`. A replica that has dropped its draft takes a later state, is sent a copy, or reads its disk again.

**Not reviewed.**
Nothing ran on real processes. `a_draft_that_was_dropped_*` and the test of hung-checkpoint-withholds were not run. The README's "2% of the sections" is in neither the bugs' files nor the list of promises, and was not checked.
After the fix, 155 tests of the simulator (`fairness`, `calls`, `golden`, `doubts`, `starved`, `regressions`, `lines`), `seeds::`, `planted::` and the server's clippy passed. The rest was not run.

## The notice before a fence, disputes, checksums, and the fixes of their readers
The commits `ec05d799`, `0b61a42c` and `0356e7de..f3b0ee7b`. The other commits of `97784301..0356e7de` had second readers, whose finds are the commits after `0356e7de`, but whose lists of attacks were not kept.

**Staged in the simulator.**
- **A dispute that ends while the wrong replica is away.** It later served its bytes: [fixed](../bugs/dispute-ends-without-the-wrong-one.md).
- **A reading of one leader's clock, echoed to the next.** It let a prepare in after its fence: [fixed](../bugs/echo-of-another-clock.md).
- **The notice, in random runs.** The wiretap objects to a yes only if that home knew of the fence. So the suite's wide seeds and those with calls were run once with a stricter one, which was not kept: no yes for a prepare that arrives
  when any node knows its epoch or a caller to be fenced. All had the notice, a fence of 3 s and clocks within 1%. In all, 119 such prepares came to a home that did not know their own epoch to be fenced, and none was accepted.

**By reading only, and nothing found.**
- **The notice.** A root that fails over with silences or a leaver in flight, late beats, a relay's stamps, a caller that joins after the stamp, a batch's second round, and a second join beside an ending epoch.
- **The root's clocks.** Slow answers, and reboots. One shared replica whose clock stopped with the program's was enough to hide a pause from it. [The bug's file](../bugs/unfenced-sleeper.md) has the later fix, and what it leaves.
- **Disputes.** Their record across bases and copies, a new leader that hears of one late, early decisions that are adopted twice or late, and whether outcomes hash alike on all replicas.
- **Checksums.** From the coordinator to the page, across steps, checkpoints and old versions.
- **The small fixes.** Markers and twins, the kernel's log, a step's record of its commit, backups at a full node, the line at a log, a call's age, the second round's allowance, windows, the wait for readers, and the versions' tables.

**Not attacked.**
- Nothing ran on real processes, and no fresh seeds were swept. No bit was flipped beyond the authors' tests. The last stamp, the thread that cannot start and the models' new scopes were only read.
- Two gaps were seen and not staged. A replica that is outvoted with no dispute is not told if it is away just then, and one whose log is damaged forgets a dispute. Both were staged later: see below.
- A leader whose versions fill its budget may shrink and grow their table at each pulse. That was not measured.

## The doubt after a dispute, and the echo of another clock
The commit `ce1604a2`.
- **Doubts: broken, in the simulator.** A replica that left between its digest and the dispute had no doubt, and served its bytes: [fixed](../bugs/outvoted-while-away.md). A repair dropped a dispute or a doubt: [fixed](../bugs/damage-forgets-dispute.md).
  By reading, a follower's word of a dispute replaced the wider one that a new leader had made of its own doubt. The two are now joined; that has no test of its own.
- **Echoes: nothing found, by reading.** A reading stays with its node from the barrier's answer to the echo. The router's readings go with their term, and a hint sets no leader.
  A late answer to a barrier from a former leader sends the echo there, which only delays the try.

**Not attacked.** A leader whose machine reboots between a reading and its echo. Nothing of the disputes ran on real processes. The suspects, the repair's part and [the floating-point mode](../bugs/executor-float-mode.md) have had no second reader.

## Testers on real processes
Four testers who had written none of the code each had about an hour at `d58dbb71`: on the nodes, the client libraries, the operator's commands, and [the promises](../../bench/results/checks/promises.md). None lost a confirmed write.
They found 17 bugs, four of them wrong answers in C++ with no fault. Further testers then read each fix, and attacked it on real processes. The bugs' files name them under "Found by".

| fixes | what held | what broke |
|---|---|---|
| C++: `->`, plain pointers, exits | 7,200 random sections against a model; 56 ways of reading a process's state in a call; 50 exits under calls | [the retry for a part and its whole](../bugs/ptr-part-retry.md), in three ways |
| the mirror, floating-point modes, a hasty detach | 6.4 million random operations on up to 400 threads; 10,000 calls in six modes; 210 detaches | [the count of mirrors](../bugs/mirror-count-per-library.md), and [their memory](../bugs/mirror-counts-as-memory.md) |
| salvage, restore and orders | 53 salvages, 14 backups of several passes, 112 orders under faults of the root | [cut-off-before-order](../bugs/cut-off-before-order.md), [cancel-misses-waiting-restart](../bugs/cancel-misses-waiting-restart.md), [restart-through-removed-folder](../bugs/restart-through-removed-folder.md) |
| vouchers, checksums, starts after moves, a lost home | four upgrades from format 18; 88 faults and 328 moves under load. No bit was flipped, and narrow links were only read | [alloc-waits-behind-doubt](../bugs/alloc-waits-behind-doubt.md), and [retries beside a lost home](../bugs/retries-at-lost-home-block-line.md) |
| long readers, ageing, disputes, paced watches | 194,000 reads of old versions under faults; ageing across restarts and an upgrade; about 50 disputes, with no damaged disk | [short-waits-pile-up](../bugs/short-waits-pile-up.md) and [dispute-never-admits-newcomer](../bugs/dispute-never-admits-newcomer.md), which are older than those fixes |
| orders once more; repairs in a dispute | five relative paths, 12 salvages, 6 restores that were cut short | [rebuild-ends-dispute](../bugs/rebuild-ends-dispute.md), [lost-checkpoint-drops-dispute](../bugs/lost-checkpoint-drops-dispute.md), [cut-off-without-view](../bugs/cut-off-without-view.md) |

## Testers again
Three new testers each had about an hour at `9e93b870`: on the core and [the promises](../../bench/results/checks/promises.md), the client libraries, and the operator's commands. None lost a confirmed write or got a new wrong answer.
They found [large frees](../bugs/many-frees.md), [outage-retry-claims-again](../bugs/outage-retry-claims-again.md) and [salvage-obeys-restart](../bugs/salvage-obeys-restart.md). One carried real clusters over, from `b30b8ef7` by backup and from `97784301` in place, and all data came through. Maps were not among it.
Further testers then read each fix, and attacked it on real processes. The machine was overloaded, so none of them judged the 2 s closely.

| fixes | what held | what broke |
|---|---|---|
| the mirrors' count and memory; retries beside a lost home | 917,000 C++ calls and sections, and 142,000 dropped futures, under 271 faults | [outage-retry-claims-again](../bugs/outage-retry-claims-again.md). Calls that use `->` were 28 to 37% slower, in single runs |
| orders without a view; a program's own allocator; the testbed's forks | 44 races of `restart` and its cancel, 18 losses of power, five allocators | [a late answer](../bugs/cut-off-without-view.md), and [three bugs of the allocator's fix](../bugs/own-allocator-rewound.md) |
| disputes; short waits | six runs of random faults on disputed homes, 26 forged replicas of the root, 62,775 waits under 88 faults | [bad-bit-costs-right-side](../bugs/bad-bit-costs-right-side.md), [learner-keeps-dispute](../bugs/learner-keeps-dispute.md), [behind-replica-blocks-way-out](../bugs/behind-replica-blocks-way-out.md), [wait-blind-at-answered-home](../bugs/wait-blind-at-answered-home.md), [short lists](../bugs/short-waits-pile-up.md) |
| named roots, large frees, allocations in doubt, `std::copy` | 149,000 commits under 305 kills and pauses; no partitions | [trimmed copies](../bugs/local-pointers-in-space.md), [huge-block-in-doubt](../bugs/huge-block-in-doubt.md) |
| announced silences, lost homes, closures' captures | 47,000 sections under 95 faults, 12 kinds of lost home; no cells | [upload-shields-limping-leader](../bugs/upload-shields-limping-leader.md), [captures-split-executors](../bugs/captures-split-executors.md) |
| the library's heap; waits and copies once more | | [libc-heap-first-use-races](../bugs/libc-heap-first-use-races.md), [loop-becomes-memcpy](../bugs/loop-becomes-memcpy.md), [a wait after a failover](../bugs/wait-blind-at-answered-home.md) |
| untaken admissions, fences across reboots, the systemd unit | 113 rounds of cuts with old and empty disks, and the model with the new rule. The unit was never run under systemd | [an outage hid a pause](../bugs/unfenced-sleeper.md) |
| learners and damaged replicas in a dispute; renewed watches; huge blocks in doubt | 1,511 waits under 19 faults, six removals, 24 allocations, eight runs of random faults in a dispute | [stale-dispute-stalls-repair](../bugs/stale-dispute-stalls-repair.md), [wait-blind-past-4096-homes](../bugs/wait-blind-past-4096-homes.md) |

A fresh reader went through the documents, and found [second-observer](../bugs/second-observer.md).

**Not attacked then.** The fixes for the last row's two bugs, for [unaware-replica-loses-its-side](../bugs/unaware-replica-loses-its-side.md), [loop-becomes-memcpy](../bugs/loop-becomes-memcpy.md) and [upload-shields-limping-leader](../bugs/upload-shields-limping-leader.md),
the last two for [unfenced-sleeper](../bugs/unfenced-sleeper.md), and that for [salvage-obeys-restart](../bugs/salvage-obeys-restart.md).

## The last testers
Three new testers each had about an hour at `74369617`: on the core and [the promises](../../bench/results/checks/promises.md), the client libraries, and the operator's commands. None lost a confirmed write.
They found one wrong answer, [same-value-outcome-denied](../bugs/same-value-outcome-denied.md), and waits [at a limit of threads](../bugs/calls-stuck-at-thread-limit.md), [on an idle queue](../bugs/idle-poppers-swamp-homes.md), and for [backups](../bugs/backup-restore-narrow-link.md) and [copies](../bugs/catch-up-floods-link.md) on narrow links.
One carried clusters over 6 times by backup and 16 times in place, with maps among the data, and all came through.
Further testers read each fix, and attacked it on real processes. The machine was overloaded, so none of them judged the 2 s closely, and most cases ran once.

| fixes | what held | what broke |
|---|---|---|
| the eight that had not been attacked | 92 repairs with checkpoints that differed; waits at 4,096 to 4,100 homes; 8 salvages; 96 pauses of nodes with no false alarm | [unaware-replica-takes-wrong-entries](../bugs/unaware-replica-takes-wrong-entries.md), [stale-dispute-repair-crawls](../bugs/stale-dispute-repair-crawls.md), [merged stores](../bugs/merged-stores-hide-pointer.md), [nested arrays](../bugs/pointers-past-256-unchecked.md), [a clock heard too late](../bugs/unfenced-sleeper.md) |
| the first four of those; tries without writes | 25,693 named tries under 61 faults; 114 types and cases, each with six settings of the compiler | [a hole within the log](../bugs/stale-dispute-crawls-within-log.md); an id [taken after the commit](../bugs/same-value-outcome-denied.md) |
| leavers, a node's memory, calls without threads, surveys, late ids | 2,445 surveys under 72 kills; 15,906 tries; a start within 256 MiB with 24 homes. With 96 a run hung in its harness, and a second one passed | [move-restarts-with-each-leader](../bugs/move-restarts-with-each-leader.md), [many-programs-at-thread-limit](../bugs/many-programs-at-thread-limit.md) |
| backups on narrow links, the second marker, clocks | five backups restored exactly under 13 faults; a copied cluster file founds nothing | [backup-window-stays-shut](../bugs/backup-window-stays-shut.md), [hung-home-blocks-start](../bugs/hung-home-blocks-start.md), [a pause in mid-commit](../bugs/unfenced-sleeper.md) |
| repairs, copies on narrow links, the probe for threads, moves, the backup's window | copies at 50 to 100 Mbit/s under load; moves with leaders paused every 8 s | [a slow repair](../bugs/repair-before-comparison.md), which was mended, and [the probe](../bugs/many-programs-at-thread-limit.md), which was undone |
| that mended repair, and the undoing | 100 bad sectors are mended in under 3 s; one bad entry, in 82 runs | [the second bad entry](../bugs/repair-before-comparison.md) |
| the second bad entry | 200 repairs of two entries, with three and five replicas. Not under load, or with slow disks | nothing |
