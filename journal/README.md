# The journal

Why Holdfast is as it is. Each entry gives a problem, the options with their figures, the choice, and the wrong guesses.
Entries tell of the time when they were written; [docs](../docs/README.md) says what is true now. "The starting
design" is the sketch that we had before any code, and "traps" are the twelve mistakes that it warned of
([listed here](decisions/simulator.md)). BOX, RACK, FLEET and the like are [the set-ups](../bench/workloads.md).
The work was done by language models. Where an entry speaks of a tester, a reader or someone who wrote none of the code, that is another run of a model.

[decisions/](decisions) has one file for each design, [bugs/](bugs) one for each bug, [runs/](runs) the benchmarks, checks and reviews, and [trials/](trials) the designs that lost, as patches.

## Key decisions
| decision | status |
|---|---|
| [A prepare names a term](decisions/commit-by-term.md), so a section commits in one round and a "no" needs no log. | current |
| [A fence has a place in the serial order](decisions/fences.md), and [each commit waits for a timestamp of its own](decisions/stamp-at-commit.md). No clock decides what is right. | current |
| [Each line has a time, and old versions are kept apart](decisions/versions.md), so slow writers and long readers do not hurt each other. | current, but every replica now keeps the versions |
| [A restarted node never trusts its disk](decisions/restarts.md), and asks its peers. | superseded by the next |
| [Each start of a node is admitted through the log](decisions/incarnations.md), so old disks and twins cannot vote. | current |
| [Data beyond the memory stays on disk](decisions/cold-pages.md), as checkpoints and patches. | current |
| [Replicas that differ halt their group](decisions/halting.md), and none is outvoted. | current |
| [A node has one log](decisions/log.md) for all its groups, and [checkpoints are streams](decisions/checkpoints.md). | current |
| [Large clusters route through cells](decisions/cells.md), since a packet costs more than a message. | current |
| [Calls on a busy line run in one executor](decisions/executor.md), each [exactly once](decisions/calls-exactly-once.md). | current |
| [Plain C++ pointers stand on `-fgnu-tm`](decisions/plain-pointers.md). | superseded by the next |
| [A compiler pass of our own comes last](decisions/compiler-pass.md), after the optimiser. | current |
| [The whole cluster writes at one level](decisions/upgrades.md), which is raised in two steps. | current |
| [The simulator runs the real code](decisions/simulator.md), so the core has no I/O. | current |

## The protocol
- [earlier-work](decisions/earlier-work.md): what we took from failure-atomic shared memory and hierarchical fault tolerance
- [commit-by-term](decisions/commit-by-term.md): a prepare names a term, so a "no" needs no log
- [outcomes-in-doubt](decisions/outcomes-in-doubt.md): keeping an answer for as long as its program may want it
- [expiry](decisions/expiry.md): dropping all that a program has left, a day after its fence
- [calls-exactly-once](decisions/calls-exactly-once.md): a call has one witness, whose log decides that it ran once
- [batches-side-by-side](decisions/batches-side-by-side.md): independent batches of calls in flight together, a cheaper call, and keys
- [calls-on-linked-data](decisions/calls-on-linked-data.md): why calls on linked queues collapsed between machines: late calls were declined, and calls that join two queues stalled both
- [executor-misses](decisions/executor-misses.md): why a warm executor still missed its lines; summoning calls in place of giving lines back; the calls of the library's queue
- [executor-thread](decisions/executor-thread.md): the executor's thread limits busy queues; its roofline, cheaper runs, and what barely busy lines cost it
- [executor](decisions/executor.md): running everybody's calls on one copy of the busy lines, and who yields a line
- [unwatched-calls](decisions/unwatched-calls.md): a call leaves its thread only if it is watched or explicitly shared
- [sharing-lines](decisions/sharing-lines.md): why plain sections and an executor starved each other of read-mostly lines
- [successors](decisions/successors.md): warming a new executor, and why one thread is still not enough on 64 machines
- [following-pointers](decisions/following-pointers.md): a home sends what a read leads to
- [follower-reports](decisions/follower-reports.md): the cost of replication, and half a round trip less
- [versions](decisions/versions.md): a time for each line, and old versions for readers
- [serials](decisions/serials.md): telling a collection from whatever has its address later, old ones included
- [new-fields](decisions/new-fields.md): a struct gains fields in bytes that it has set aside
- [claims](decisions/claims.md): jobs that come back when their worker dies, locks and barriers
- [ordered-map](decisions/ordered-map.md): a B+ tree whose nodes are hash tables, and whose index is only a hint
- [restarts](decisions/restarts.md): never trust the disk
- [incarnations](decisions/incarnations.md): twins, histories and `force`: admit each start through the log
- [timelines](decisions/timelines.md): a stamp is no identity, so the root names each past at random
- [forgetful-voters](decisions/forgetful-voters.md): no running process vouches for another's lost disk, which also ends [rejected-majority](bugs/rejected-majority.md)
- [upgrades](decisions/upgrades.md): one level for the whole cluster, raised in two steps
- [third-level](decisions/third-level.md): what a release that no longer speaks level 1 had to learn
- [settling-in-turn](decisions/settling-in-turn.md): settling a dead program's wide tries with messages that grow as the homes do
- [fourth-level](decisions/fourth-level.md): what went with level 2, and what had to stay
- [release](decisions/release.md): what is packed, and how it is tested
- [staging-under-load](runs/staging-under-load.md): tests of commands that failed on a crowded machine
- [switches](decisions/switches.md): four that are off by default, and trade no speed
- [trusted-disks](decisions/trusted-disks.md): a majority recovers by itself, if the log names each directory
- [vote-before-replay](decisions/vote-before-replay.md): a restarted node votes from its end record, and reads its state meanwhile
- [narrow-programs](decisions/narrow-programs.md): who decides how long others wait for a program with a bad link, and links that stand still
- [one-verdict](decisions/one-verdict.md): one rule for who is late, stolen time, and what it did not delete
- [peer-estimator](decisions/peer-estimator.md): machines that limp, and a failover that is quick where all is punctual
- [grey-failures](decisions/grey-failures.md): when a leader that is alive should go
- [out-of-reach](decisions/out-of-reach.md): a node leads only while those who need it can dial it, and pass full packets
- [downtime](decisions/downtime.md): rebuilding the replicas of a node that answers and cannot work
- [check-of-ordinary-faults](runs/check-of-ordinary-faults.md): trying to break the rules for nodes that answer and cannot serve
- [lost-packets](decisions/lost-packets.md): noticing a loss surely, and spare connections that make it cheap
- [stalling-disks](decisions/stalling-disks.md): where a section's time goes when all disks stall, and the changes that did not help
- [checkpoints](decisions/checkpoints.md): streams that end in the present
- [moving-slots](decisions/moving-slots.md): a move cuts time in two
- [fences](decisions/fences.md): what a fence can guarantee without a clock, and leases in logical time
- [stamp-at-commit](decisions/stamp-at-commit.md): a commit that was called 7 s after its fence, and the round trip that refuses it
- [thousand](decisions/thousand.md): one home for each machine of a very large cluster, and a window that a few late machines do not shut
- [hops](decisions/hops.md): steps that leave time for a hop, either corner, and why followers do not vote in cells
- [pins](decisions/pins.md): first reads beside the stamp
- [stamps-in-cells](decisions/stamps-in-cells.md): shorter ways to the root, and a prepare that trails
- [deposed-leaders](decisions/deposed-leaders.md): every message from somebody who is out of date, and why it can be believed
- [timetable](decisions/timetable.md): gateways that always listen and send in step, and a third dimension
- [cells](decisions/cells.md): batching and control traffic at a thousand nodes

## Disk, network and speed
- [refill](decisions/refill.md): an empty disk takes copies from several machines, each as fast as its parts are acknowledged
- [locked-directory](decisions/locked-directory.md): a volume that was mounted late lost its log's end, so files are reached by the handle
- [kinds-of-full](decisions/kinds-of-full.md): disks that copy on write, and disks without inodes
- [log](decisions/log.md): one log for a node, and its checkpoint files
- [disk-path](decisions/disk-path.md): io_uring, huge pages, and bytes for each section
- [cost-of-six-rules](runs/cost-of-six-rules.md): what closing the list of lost data cost the main job
- [build](decisions/build.md): thin LTO, and the test tools out of the server
- [ci](decisions/ci.md): build once, then run everything side by side, each test in namespaces of its own
- [profiled-builds](decisions/profiled-builds.md): profile-guided optimization, and a training run that made the nodes slower
- [solver-input](decisions/solver-input.md): values that are understood whole, or refused
- [repair](decisions/repair.md): mending damaged disks by page and by entry, scrubbing, and comparing replicas
- [halting](decisions/halting.md): replicas that differ halt their group, a leaver waits for three to agree, and a repair fills only holes
- [speed](decisions/speed.md): where the main job's time goes, and what did and did not help
- [winning-back-box](decisions/winning-back-box.md): where the main job lost 13%, what won some of it back, and why 1.4 times is far
- [node-cpu](decisions/node-cpu.md): a node's CPU for each section, and why its homes share one thread
- [fast-path](decisions/fast-path.md): the common path rewritten to a budget, with every run against its targets
- [flat-state](decisions/flat-state.md): a home's pages, locks and prepared tries rewritten to a budget, and why the helper threads stay
- [leaders-path](decisions/leaders-path.md): flat messages, decisions that ride, and a budget that waiting for memory broke
- [loops](decisions/loops.md): fewer instructions for a try, prefetches that were lost, and why a flush is six requests
- [batching](decisions/batching.md): fewer entries, flushes and new blocks, and a gain on one machine that was a loss on another
- [waits-and-rounds](decisions/waits-and-rounds.md): one queue for held prepares at each end, and one module for deadlines
- [rounds](decisions/rounds.md): what shapes a node's rounds, and a second thread for its links that gained little
- [long-beat](decisions/long-beat.md): fewer entries, flushes and rounds where a machine is short of cores
- [node-counts](decisions/node-counts.md): the nodes beside the yardstick, small gains, and why the bytes written stay
- [light-load](decisions/light-load.md): why a thousand nodes on one machine collapsed under a load that was light for each
- [quiet](decisions/quiet.md): what an idle node costs, and starting a thousand on one machine
- [timeline](decisions/timeline.md): where a section's time goes, and a disk that slows down
- [short-logs](decisions/short-logs.md): a log whose length follows the disk, and the designs that would write less
- [wake-ups](decisions/wake-ups.md): a section's system calls beside the yardstick's, and a flush each millisecond
- [transport](decisions/transport.md): what each encrypted byte and packet costs, and TCP under loss
- [interrupt-core](decisions/interrupt-core.md): the core that busy threads must leave to the disk
- [nonce](decisions/nonce.md): the cipher's library
- [contention](decisions/contention.md): queueing, backing off, and how many tries to let in
- [fair-waiting](decisions/fair-waiting.md): a busy line holds up only those who need it
- [one-window](decisions/one-window.md): one reservation, a trial of one window, and what overload on skewed keys costs
- [held-requests](decisions/held-requests.md): overload on busy lines waits in the program
- [crowd](decisions/crowd.md): what twenty busy lines can serve, the nodes' rests, and the scheduler
- [cached-walks](decisions/cached-walks.md): false heat, and waiting for notices
- [hung-threads](decisions/hung-threads.md): claims that lapse and double, sections that starved, and timeouts that were not kept
- [cold-pages](decisions/cold-pages.md): data beyond the memory, as checkpoints and patches
- [page-store](decisions/page-store.md): pages behind six operations, of which a read may be pending
- [large-homes](decisions/large-homes.md): no step of a node grows with its data
- [slow-machines](decisions/slow-machines.md): why the slowest machine and a stalled link set the latency at scale
- [congestion](decisions/congestion.md): how overload fed itself, and the window that ends it
- [overload](decisions/overload.md): why sections took over 2 s with no fault, and what a retry costs
- [linked-data-in-turn](runs/linked-data-in-turn.md): busy queues and cold trees on DISTANT, in turn with release 0.3.0
- [rack-linked](runs/rack-linked.md): busy queues and trees on 16 machines, beside `rewrite`
- [large-data-on-16](runs/large-data-on-16.md): cold pages, backups and restores on 16 machines
- [runs-thousand](runs/thousand.md): where a machine's core goes among 1,000 nodes, and a faulty run there
- [pins-on-fleet](runs/pins-on-fleet.md): pins and the new timetable on 64 machines, in turn with release 0.3.0
- [final-clusters](runs/final-clusters.md): release 0.4 on 16, 64 and 250 machines, in turn with release 0.3.0
- [tail-on-fleet](runs/tail-on-fleet.md): where the time went on 64 machines at 0.4.0, why a section took 15 s, and the cures that were tried
- [where-the-time-goes](runs/where-the-time-goes.md): phases, tails and waits of the main job on 64 machines, beside the hardware's limit
- [final-box](runs/final-box.md): release 0.4 on one machine, in turn with release 0.3.0, the baseline and the peers
- [figures-before-0.4](runs/figures-before-0.4.md): the tables of 0.2.0, and of builds on the way to 0.4.0
- [final-figures](runs/final-figures.md): every run of 0.2.0 on one machine, and a headline that did not repeat
- [earlier-figures](runs/earlier-figures.md): the tables and plots of earlier versions, and other systems beside them
- [runs-box](runs/box.md), [runs-contention](runs/contention.md), [runs-scale](runs/scale.md), [runs-fleet](runs/fleet.md): the story of the runs in [bench/results](../bench/results)

## The program's side
- [compute-node](decisions/compute-node.md): one try, written once, and a few lanes
- [program-cpu](decisions/program-cpu.md): what a section costs the program, and the price of waking a thread
- [two-sleeps](decisions/two-sleeps.md): a read that waits for its stamp in the lane, how many lanes, and a cache that nobody read
- [program-counts](decisions/program-counts.md): fewer instructions in the program, why cores idle beside waiting threads, and how long a lane polls
- [copies](decisions/copies.md): two processes with one memory, and what cannot be copied
- [cache](decisions/cache.md): a cache of spans
- [line-cache](decisions/line-cache.md): a cache of lines for writing tries
- [read-ahead](decisions/read-ahead.md): scans, and warming a cold cache
- [heap](decisions/heap.md): allocating inside sections
- [plain-pointers](decisions/plain-pointers.md): ordinary C++ in a section (the first attempt, on `-fgnu-tm`)
- [undoing-whole](decisions/undoing-whole.md): an exception undoes its whole section, and a dry run of its destructor shows what must stay
- [snapshot-read](decisions/snapshot-read.md): a search inside a plain writing section that conflicts with nobody
- [layouts](decisions/layouts.md): a root remembers every type that it leads to, and how much of a struct C++ shows
- [ptr-iterator](decisions/ptr-iterator.md): why `*p` is still not a reference
- [ptr-guesses-nothing](decisions/ptr-guesses-nothing.md): `->` only in plain sections, and the end of scopes and mirrors
- [compiler-pass](decisions/compiler-pass.md): a pass of our own in its place, and why the tests had missed its wrong answers
- [clang-pass](decisions/clang-pass.md): the same for Clang, where the pass comes first; and newer GCCs
- [library-calls](decisions/library-calls.md): clocks, `snprintf` and their kin in a plain section, and warnings for the rest
- [lambdas](decisions/lambdas.md): sending a C++ lambda as a call: its name, its captures and its exceptions
- [priority-queues](decisions/priority-queues.md): queues whose every pointer costs a round trip, and the map
- [string-keys](decisions/string-keys.md): string keys, cursors and removal from a queue, with no change to stored collections
- [containers](decisions/containers.md): standard containers whose elements lie where they do, and a ported solver
- [loads](decisions/loads.md): a section whose new blocks are private, who cleans up after it, long reads, and why the ported solver is slow
- [reclaiming](decisions/reclaiming.md): how pages that small frees have emptied go back
- [growth](decisions/growth.md): making the space larger under running programs, also past its books
- [large-spaces](decisions/large-spaces.md): 16 TiB, and what `init` chooses
- [snapshots](decisions/snapshots.md): reading at an earlier stamp, with an expiry or without
- [cost-of-an-access](decisions/cost-of-an-access.md): tables of pages behind `p->`, plain loads and the undo log
- [checking-mode](decisions/checking-mode.md): refusing overruns with no red zones and no new conflicts
- [debugging-tools](decisions/debugging-tools.md): names of sections, gdb and ThreadSanitizer
- [python](decisions/python.md): tries that cannot be misused in a language without lifetimes, and the rate into NumPy
- [dispatch](decisions/dispatch.md): the solver's sections
- [reverting-on-request](decisions/reverting-on-request.md): an exception reverts outer variables only if the body asks for that

## Operating
- [keys](decisions/keys.md): roles in a connection's name, and revocations that need no log, which ends [one-key-no-roles](bugs/one-key-no-roles.md)
- [status](decisions/status.md): telling the truth when the root is down
- [absentees](decisions/absentees.md): going on without a dead voter: dismissals, and the operator's word
- [planner](decisions/planner.md): repair that always ends, and joint consensus for moves
- [placement](decisions/placement.md): growing, shrinking and restarting under load
- [repair-at-scale](decisions/repair-at-scale.md): sparing gateways, keeping few sets of machines, and waiting for a replay
- [shared-disks](decisions/shared-disks.md): several nodes on one small disk
- [room](decisions/room.md): memory and disks that fill up, and tables that grow during an outage
- [backup](decisions/backup.md): one moment of a space that is being written
- [backup-folders](decisions/backup-folders.md): backups and restores by all nodes at once, and later ones that add only the changes
- [large-backups](decisions/large-backups.md): backup and restore in bounded memory, with the same file
- [forced-root](decisions/forced-root.md): after twelve readings, a forced root takes a census and believes nothing of its own
- [restores](decisions/restores.md): a command is a stale writer too
- [host-names](decisions/host-names.md): names with several addresses, names that move, and look-ups that fail
- [stalled-logs](decisions/stalled-logs.md): no process waits for standard error
- [containers-and-options](decisions/containers-and-options.md): cgroups, the first process, and values that were half understood
- [new-addresses](decisions/new-addresses.md): why no command moves a majority to new addresses, and a salvage that does
- [commands-act-on-facts](decisions/commands-act-on-facts.md): `force`, `run`, `up` and a first start get the fact or refuse, where they guessed from timing
- [jobs](decisions/jobs.md): one command for a job, what Slurm does when a machine dies, and knowing where the newest state is
- [output-links](decisions/output-links.md): writing through links, and where the systemd unit keeps the data
- [backup-pasts](decisions/backup-pasts.md): a backup adds only to its own past, which the voters' incarnations show
- [bad-cold-pages](decisions/bad-cold-pages.md): a cold page that cannot be read is taken from a peer

## Knowing that it is right
- [model-check](decisions/model-check.md): checking the commit protocol before there was code
- [model-reads](decisions/model-reads.md): checking reads, caches, fences and moves under deposed leaders
- [model-recovery](decisions/model-recovery.md): checking recovery and changes of members, with old, empty and twin disks
- [simulator](decisions/simulator.md): a simulator that runs the real code
- [oracle](decisions/oracle.md): checking every claim about time, and the wider storms
- [mutants](decisions/mutants.md): taking each check out, to see whether a test notices
- [layout](decisions/layout.md): splitting the protocol into crates with no circle, and showing that nothing changed
- [checker](decisions/checker.md): checking millions of sections for one order
- [checks](runs/checks.md): earlier checks of the promises, what they found, and the fault tests that were changed
- [fixes-by-release](runs/fixes-by-release.md): all that each release added and fixed, with the costs
- [limits-reviewed](runs/limits-reviewed.md): whether the reason for each stated limit still holds
- [leads-cpp](runs/leads-cpp.md), [leads-python](runs/leads-python.md), [leads-library](runs/leads-library.md): what became of the testers' suspicions
- [bench-verification](decisions/bench-verification.md): showing that each update is there exactly once
- [bench-linked](decisions/bench-linked.md): trees and queues as a user writes them, and receipts that verify them
- [bench-peers](decisions/bench-peers.md): making the peers fast

## Runs and reviews that found bugs
- [checks-0.5](runs/checks-0.5.md): attempts to break 0.4.0 and then its fixes, the leads that are left, and what the fixes cost
- [cold-pages-forced](runs/cold-pages-forced.md): the staged tests and the seeds with every page cold
- [checks-0.4-core](runs/checks-0.4-core.md): attempts to break timelines and the upgrade to level 3, and their changed tests
- [checks-0.4-library](runs/checks-0.4-library.md): attempts to break serials, roots, queues, unwatched calls and Python's interruptions, then the ordered map, locks, barriers, a queue's calls and spare bytes, and their changed tests
- [bugs-simulator](runs/bugs-simulator.md): the simulator, among them the ones that lost data
- [slow-seeds](runs/slow-seeds.md): the simulator's seeds that missed the 2 s under one fault
- [bugs-members](runs/bugs-members.md): restarts and old disks in the middle of a move of replicas
- [bugs-calls](runs/bugs-calls.md): calls and executors, in the model check, the simulator and fault runs
- [bugs-chaos](runs/bugs-chaos.md): fault runs on real processes
- [operators-mistakes](runs/operators-mistakes.md): twins, wrong starts and removed nodes, on real processes
- [after-effects](runs/after-effects.md): those that needed a removed node, or moved slots, to come first
- [bugs-review](runs/bugs-review.md): a review of the server side
- [bugs-review-2](runs/bugs-review-2.md): a second round of reviews, by area
- [bugs-real-machines](runs/bugs-real-machines.md): runs on many machines
- [bugs-storage](runs/bugs-storage.md), [bugs-compute](runs/bugs-compute.md), [bugs-interface](runs/bugs-interface.md): the tests of storage, of sections, and of C and C++
- [bugs-guests-and-limits](runs/bugs-guests-and-limits.md): a reading of the C and Rust interfaces, and of every fixed limit
- [bugs-freight](runs/bugs-freight.md): the solver
- [checks-0.4-cpp](runs/checks-0.4-cpp.md): exceptions, snapshot reads and typed roots in C++, and the tests that changed with them
- [checks-0.4-commands](runs/checks-0.4-commands.md): an attempt to break the changes to `run`, `up`, `force`, founding and keys, and verdicts on their changed tests
- [checks-0.4-reading](runs/checks-0.4-reading.md): a reading of the last changes, and verdicts on the fault tests that changed with them
- [checks-0.4-claims](runs/checks-0.4-claims.md): an attempt to break claims, in four languages and under faults
- [checks-0.4-solver](runs/checks-0.4-solver.md): attempts to break the wide leaf, `conflicts`, the new macros and spare bytes, and models with kills in each language
- [checks-0.4-health](runs/checks-0.4-health.md): the verdict on peers on real processes, a late leader that was found too late, and its changed tests
- [checks-0.4-speed](runs/checks-0.4-speed.md): adaptive logs and cells under faults, remembered witnesses, kept layouts, and a case that was weakened
- [checks-0.4-reads](runs/checks-0.4-reads.md): an attempt to break pins, reading ahead and held requests, on real processes
- [checks-0.4-lines](runs/checks-0.4-lines.md): one reservation and the cheaper executor under faults, what they cost, and their changed tests
- [checks-0.4-cold](runs/checks-0.4-cold.md): an attempt to break cold pages, and verdicts on the tests that changed with them
- [checks-0.4-spills](runs/checks-0.4-spills.md): spills, rot under running nodes, spare parts and the limit on writes, on real processes
- [checks-0.4-replay](runs/checks-0.4-replay.md): an attempt to break voting before the replay, also with cold pages
- [checks-0.4-backups](runs/checks-0.4-backups.md): an attempt to break backups into a folder, and `run`'s use of them
- [checks-0.4-memory](runs/checks-0.4-memory.md): an attempt to break reclaiming, growth and expiry, and a write by hand that was lost
- [checks-0.4-promises](runs/checks-0.4-promises.md): the last check of the promises, with a recording client for claims, locks, the ordered map and backups
- [checks-0.4-acceptance](runs/checks-0.4-acceptance.md): the dispatch loop in turn with 0.3.0 and under 100 faults, declined calls, the ordered map's removal, and a hung backup

## Bugs
[bugs/](bugs) has one file for each bug. Each says how the bug showed, its cause, the fix, the test and the cost. [cost-of-fixes](runs/cost-of-fixes.md) sums the costs up, and [second-readings](runs/second-readings.md) has the attempts to break the fixes.
[known-rows](runs/known-rows.md) says how each fault that was known at `b30b8ef7` has ended, and [contradictions](runs/contradictions.md) does so for the documents' contradictions and the flaky tests. [restaged](runs/restaged.md) has the misses of real runs, staged again.

A bug's file is named as the bug is, and begins with a header. `scripts/known-issues` makes the tables of the [known issues](../KNOWN_ISSUES.md) and the [limits](../docs/reference/limits.md) from those.

| field | holds |
|---|---|
| `status` | `open`, `limit` or `fixed`. A fixed bug has no other field |
| `kind` | which table it is in: for an open bug `wrong`, `keys`, `crashes` or `slow` |
| `summary` | what a user sees, and what it takes |
| `workaround` | how to avoid it |
| `tests` | links to its expected failures |

Each field is one line of Markdown, whose links start from the bug's file.
