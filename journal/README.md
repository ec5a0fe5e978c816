# The journal

Why Holdfast is as it is. Each entry gives a problem, the options with their figures, the choice, and the wrong guesses.
Entries tell of the time when they were written; [docs](../docs/README.md) says what is true now. "The starting
design" is the sketch that we had before any code, and "traps" are the twelve mistakes that it warned of
([listed here](simulator.md)). BOX, RACK, FLEET and the like are [the set-ups](../bench/workloads.md).
The work was done by language models. Where an entry speaks of a tester, a reader or someone who wrote none of the code, that is another run of a model.

## The protocol
- [earlier-work](earlier-work.md): what we took from failure-atomic shared memory and hierarchical fault tolerance
- [commit-by-term](commit-by-term.md): a prepare names a term, so a "no" needs no log
- [outcomes-in-doubt](outcomes-in-doubt.md): keeping an answer for as long as its program may want it
- [calls-exactly-once](calls-exactly-once.md): a call has one witness, whose log decides that it ran once
- [batches-side-by-side](batches-side-by-side.md): independent batches of calls in flight together, a cheaper call, and keys
- [executor](executor.md): running everybody's calls on one copy of the busy lines, and who yields a line
- [sharing-lines](sharing-lines.md): why plain sections and an executor starved each other of read-mostly lines
- [successors](successors.md): warming a new executor, and why one thread is still not enough on 64 machines
- [following-pointers](following-pointers.md): a home sends what a read leads to
- [follower-reports](follower-reports.md): the cost of replication, and half a round trip less
- [versions](versions.md): versions live only in the leader
- [restarts](restarts.md): never trust the disk
- [incarnations](incarnations.md): twins, histories and `force`: admit each start through the log
- [forgetful-voters](forgetful-voters.md): no running process vouches for another's lost disk, which also ends [rejected-majority](bug-rejected-majority.md)
- [upgrades](upgrades.md): one level for the whole cluster, raised in two steps
- [release](release.md): what is packed, and how it is tested
- [staging-under-load](staging-under-load.md): tests of commands that failed on a crowded machine
- [switches](switches.md): four that are off by default, and trade no speed
- [trusted-disks](trusted-disks.md): a majority recovers by itself, if the log names each directory
- [narrow-programs](narrow-programs.md): who decides how long others wait for a program with a bad link, and links that stand still
- [peer-estimator](peer-estimator.md): machines that limp, and a failover that is quick where all is punctual
- [grey-failures](grey-failures.md): when a leader that is alive should go
- [out-of-reach](out-of-reach.md): a node leads only while those who need it can dial it, and pass full packets
- [downtime](downtime.md): rebuilding the replicas of a node that answers and cannot work
- [check-of-ordinary-faults](check-of-ordinary-faults.md): trying to break the rules for nodes that answer and cannot serve
- [lost-packets](lost-packets.md): noticing a loss surely, and spare connections that make it cheap
- [stalling-disks](stalling-disks.md): where a section's time goes when all disks stall, and the changes that did not help
- [checkpoints](checkpoints.md): streams that end in the present
- [moving-slots](moving-slots.md): a move cuts time in two
- [fences](fences.md): what a fence can guarantee without a clock, and leases in logical time
- [stamp-at-commit](stamp-at-commit.md): a commit that was called 7 s after its fence, and the round trip that refuses it
- [stamps-in-cells](stamps-in-cells.md): shorter ways to the root, and a prepare that trails
- [deposed-leaders](deposed-leaders.md): every message from somebody who is out of date, and why it can be believed
- [timetable](timetable.md): gateways that always listen and send in step, and a third dimension
- [cells](cells.md): batching and control traffic at a thousand nodes

## Disk, network and speed
- [refill](refill.md): an empty disk takes copies from several machines, each as fast as its parts are acknowledged
- [locked-directory](locked-directory.md): a volume that was mounted late lost its log's end, so files are reached by the handle
- [kinds-of-full](kinds-of-full.md): disks that copy on write, and disks without inodes
- [log](log.md): one log for a node, and its checkpoint files
- [disk-path](disk-path.md): io_uring, huge pages, and bytes for each section
- [cost-of-six-rules](cost-of-six-rules.md): what closing the list of lost data cost the main job
- [build](build.md): thin LTO, and the test tools out of the server
- [solver-input](solver-input.md): values that are understood whole, or refused
- [repair](repair.md): mending damaged disks by page and by entry, scrubbing, and comparing replicas
- [halting](halting.md): replicas that differ halt their group, a leaver waits for three to agree, and a repair fills only holes
- [speed](speed.md): where the main job's time goes, and what did and did not help
- [winning-back-box](winning-back-box.md): where the main job lost 13%, what won some of it back, and why 1.4 times is far
- [node-cpu](node-cpu.md): a node's CPU for each section, and why its homes share one thread
- [fast-path](fast-path.md): the common path rewritten to a budget, with every run against its targets
- [flat-state](flat-state.md): a home's pages, locks and prepared tries rewritten to a budget, and why the helper threads stay
- [leaders-path](leaders-path.md): flat messages, decisions that ride, and a budget that waiting for memory broke
- [loops](loops.md): fewer instructions for a try, prefetches that were lost, and why a flush is six requests
- [batching](batching.md): fewer entries, flushes and new blocks, and a gain on one machine that was a loss on another
- [rounds](rounds.md): what shapes a node's rounds, and a second thread for its links that gained little
- [long-beat](long-beat.md): fewer entries, flushes and rounds where a machine is short of cores
- [node-counts](node-counts.md): the nodes beside the yardstick, small gains, and why the bytes written stay
- [light-load](light-load.md): why a thousand nodes on one machine collapsed under a load that was light for each
- [quiet](quiet.md): what an idle node costs, and starting a thousand on one machine
- [timeline](timeline.md): where a section's time goes, and a disk that slows down
- [transport](transport.md): what each encrypted byte and packet costs, and TCP under loss
- [interrupt-core](interrupt-core.md): the core that busy threads must leave to the disk
- [nonce](nonce.md): the cipher's library
- [contention](contention.md): queueing, backing off, and how many tries to let in
- [fair-waiting](fair-waiting.md): a busy line holds up only those who need it
- [crowd](crowd.md): what twenty busy lines can serve, the nodes' rests, and the scheduler
- [cached-walks](cached-walks.md): false heat, and waiting for notices
- [hung-threads](hung-threads.md): claims that lapse and double, sections that starved, and timeouts that were not kept
- [large-homes](large-homes.md): no step of a node grows with its data
- [slow-machines](slow-machines.md): why the slowest machine and a stalled link set the latency at scale
- [congestion](congestion.md): how overload fed itself, and the window that ends it
- [overload](overload.md): why sections took over 2 s with no fault, and what a retry costs
- [final-figures](final-figures.md): every run of 0.2.0 on one machine, and a headline that did not repeat
- [earlier-figures](earlier-figures.md): the tables and plots of earlier versions, and other systems beside them
- [runs-box](runs-box.md), [runs-contention](runs-contention.md), [runs-scale](runs-scale.md), [runs-fleet](runs-fleet.md): the story of the runs in [bench/results](../bench/results)

## The program's side
- [compute-node](compute-node.md): one try, written once, and a few lanes
- [program-cpu](program-cpu.md): what a section costs the program, and the price of waking a thread
- [two-sleeps](two-sleeps.md): a read that waits for its stamp in the lane, how many lanes, and a cache that nobody read
- [program-counts](program-counts.md): fewer instructions in the program, why cores idle beside waiting threads, and how long a lane polls
- [copies](copies.md): two processes with one memory, and what cannot be copied
- [cache](cache.md): a cache of spans
- [line-cache](line-cache.md): a cache of lines for writing tries
- [heap](heap.md): allocating inside sections
- [plain-pointers](plain-pointers.md): ordinary C++ in a section (the first attempt, on `-fgnu-tm`)
- [layouts](layouts.md): a root remembers every type that it leads to, and how much of a struct C++ shows
- [ptr-iterator](ptr-iterator.md): why `*p` is still not a reference
- [compiler-pass](compiler-pass.md): a pass of our own in its place, and why the tests had missed its wrong answers
- [clang-pass](clang-pass.md): the same for Clang, where the pass comes first; and newer GCCs
- [library-calls](library-calls.md): clocks, `snprintf` and their kin in a plain section, and warnings for the rest
- [lambdas](lambdas.md): sending a C++ lambda as a call: its name, its captures and its exceptions
- [priority-queues](priority-queues.md): queues whose every pointer costs a round trip, and the map
- [string-keys](string-keys.md): string keys, cursors and removal from a queue, with no change to stored collections
- [containers](containers.md): standard containers whose elements lie where they do, and a ported solver
- [loads](loads.md): a section whose new blocks are private, who cleans up after it, long reads, and why the ported solver is slow
- [large-spaces](large-spaces.md): 16 TiB, and what `init` chooses
- [snapshots](snapshots.md): reading at an earlier stamp, with an expiry or without
- [cost-of-an-access](cost-of-an-access.md): tables of pages behind `p->`, plain loads and the undo log
- [checking-mode](checking-mode.md): refusing overruns with no red zones and no new conflicts
- [debugging-tools](debugging-tools.md): names of sections, gdb and ThreadSanitizer
- [python](python.md): tries that cannot be misused in a language without lifetimes, and the rate into NumPy
- [dispatch](dispatch.md): the solver's sections

## Operating
- [keys](keys.md): roles in a connection's name, and revocations that need no log, which ends [one-key-no-roles](bug-one-key-no-roles.md)
- [status](status.md): telling the truth when the root is down
- [absentees](absentees.md): going on without a dead voter: dismissals, and the operator's word
- [planner](planner.md): repair that always ends, and joint consensus for moves
- [placement](placement.md): growing, shrinking and restarting under load
- [repair-at-scale](repair-at-scale.md): sparing gateways, keeping few sets of machines, and waiting for a replay
- [shared-disks](shared-disks.md): several nodes on one small disk
- [room](room.md): memory and disks that fill up, and tables that grow during an outage
- [backup](backup.md): one moment of a space that is being written
- [large-backups](large-backups.md): backup and restore in bounded memory, with the same file
- [forced-root](forced-root.md): after twelve readings, a forced root takes a census and believes nothing of its own
- [restores](restores.md): a command is a stale writer too
- [host-names](host-names.md): names with several addresses, names that move, and look-ups that fail
- [stalled-logs](stalled-logs.md): no process waits for standard error
- [containers-and-options](containers-and-options.md): cgroups, the first process, and values that were half understood
- [new-addresses](new-addresses.md): why no command moves a majority to new addresses, and a salvage that does
- [jobs](jobs.md): one command for a job, what Slurm does when a machine dies, and knowing where the newest state is
- [output-links](output-links.md): writing through links, and where the systemd unit keeps the data

## Knowing that it is right
- [model-check](model-check.md): checking the commit protocol before there was code
- [model-reads](model-reads.md): checking reads, caches, fences and moves under deposed leaders
- [model-recovery](model-recovery.md): checking recovery and changes of members, with old, empty and twin disks
- [simulator](simulator.md): a simulator that runs the real code
- [oracle](oracle.md): checking every claim about time, and the wider storms
- [mutants](mutants.md): taking each check out, to see whether a test notices
- [layout](layout.md): splitting the protocol into crates with no circle, and showing that nothing changed
- [checker](checker.md): checking millions of sections for one order
- [checks](checks.md): earlier checks of the promises, what they found, and the fault tests that were changed
- [limits-reviewed](limits-reviewed.md): whether the reason for each stated limit still holds
- [leads-cpp](leads-cpp.md), [leads-python](leads-python.md), [leads-library](leads-library.md): what became of the testers' suspicions
- [bench-verification](bench-verification.md): showing that each update is there exactly once
- [bench-linked](bench-linked.md): trees and queues as a user writes them, and receipts that verify them
- [bench-peers](bench-peers.md): making the peers fast

## Bugs, by what found them
- [bugs-simulator](bugs-simulator.md): the simulator, among them the ones that lost data
- [slow-seeds](slow-seeds.md): the simulator's seeds that missed the 2 s under one fault
- [bugs-members](bugs-members.md): restarts and old disks in the middle of a move of replicas
- [bugs-calls](bugs-calls.md): calls and executors, in the model check, the simulator and fault runs
- [bugs-chaos](bugs-chaos.md): fault runs on real processes
- [operators-mistakes](operators-mistakes.md): twins, wrong starts and removed nodes, on real processes
- [after-effects](after-effects.md): those that needed a removed node, or moved slots, to come first
- [bugs-review](bugs-review.md): a review of the server side
- [bugs-review-2](bugs-review-2.md): a second round of reviews, by area
- [bugs-real-machines](bugs-real-machines.md): runs on many machines
- [bugs-storage](bugs-storage.md), [bugs-compute](bugs-compute.md), [bugs-interface](bugs-interface.md): the tests of storage, of sections, and of C and C++
- [bugs-guests-and-limits](bugs-guests-and-limits.md): a reading of the C and Rust interfaces, and of every fixed limit
- [bugs-freight](bugs-freight.md): the solver

## One file for each bug
Each says how the bug showed, its cause, the fix, the test and the cost. [cost-of-fixes](cost-of-fixes.md) sums the costs up, and [second-readings](second-readings.md) has the attempts to break the fixes.
[known-rows](known-rows.md) says how each fault that was known at `b30b8ef7` has ended, and [contradictions](contradictions.md) does so for the documents' contradictions and the flaky tests. [restaged](restaged.md) has the misses of real runs, staged again.

**Open,** wholly or in part, and among the [known issues](../KNOWN_ISSUES.md):
[16-MiB-refused](bug-16-MiB-refused.md), [all-known-nodes-gone](bug-all-known-nodes-gone.md), [arrow-installs-handler](bug-arrow-installs-handler.md),
[attach-to-withdrawn-node](bug-attach-to-withdrawn-node.md), [backup-outrun](bug-backup-outrun.md), [call-refuses-other-fibers](bug-call-refuses-other-fibers.md),
[call-sees-passing-zone](bug-call-sees-passing-zone.md), [calls-through-slow-cells](bug-calls-through-slow-cells.md), [caps-exceed-budget](bug-caps-exceed-budget.md),
[checking-mode-misses](bug-checking-mode-misses.md), [clock-jump-costs-try](bug-clock-jump-costs-try.md), [copies-fill-links](bug-copies-fill-links.md),
[copy-gets-forgotten](bug-copy-gets-forgotten.md), [cut-checkpoint-unused](bug-cut-checkpoint-unused.md), [dead-callers-results-stay](bug-dead-callers-results-stay.md),
[destroyed-map-reads-empty](bug-destroyed-map-reads-empty.md), [differing-leader-answers](bug-differing-leader-answers.md), [erratic-disks](bug-erratic-disks.md),
[every-copy-is-old](bug-every-copy-is-old.md), [every-section-needs-the-root](bug-every-section-needs-the-root.md), [exception-drops-moved-data](bug-exception-drops-moved-data.md),
[executor-saturates](bug-executor-saturates.md), [fenced-too-often](bug-fenced-too-often.md), [few-busy-lines](bug-few-busy-lines.md),
[fiber-refuses-scheduler](bug-fiber-refuses-scheduler.md), [fiber-writes-to-other-section](bug-fiber-writes-to-other-section.md),
[first-element-reads-all](bug-first-element-reads-all.md), [first-release-not-told](bug-first-release-not-told.md), [forced-unwind-in-plain](bug-forced-unwind-in-plain.md),
[full-backup-does-not-fit](bug-full-backup-does-not-fit.md), [go-back-attached](bug-go-back-attached.md), [greenlet-starves](bug-greenlet-starves.md),
[greenlets-reuse-marks](bug-greenlets-reuse-marks.md), [half-refilled-pair-waits](bug-half-refilled-pair-waits.md), [handshake-cpu](bug-handshake-cpu.md),
[huge-block-in-doubt](bug-huge-block-in-doubt.md), [id-before-snapshot](bug-id-before-snapshot.md), [large-batch-unhedged](bug-large-batch-unhedged.md),
[large-entry-stalls-node](bug-large-entry-stalls-node.md), [large-try-loses-on-full-disk](bug-large-try-loses-on-full-disk.md), [late-fenced-write](bug-late-fenced-write.md),
[late-leader-has-no-heir](bug-late-leader-has-no-heir.md), [late-stamp-costs-try](bug-late-stamp-costs-try.md), [leak-refuses-note](bug-leak-refuses-note.md),
[limping-program-starves](bug-limping-program-starves.md), [limping-seeds](bug-limping-seeds.md), [load-causes-failover](bug-load-causes-failover.md),
[loads-take-turns](bug-loads-take-turns.md), [local-pointers-in-space](bug-local-pointers-in-space.md), [lone-root-old-disk](bug-lone-root-old-disk.md),
[loss-has-no-way-round](bug-loss-has-no-way-round.md), [lossy-program](bug-lossy-program.md), [machines-from-before-a-growth](bug-machines-from-before-a-growth.md),
[many-arrays-crawl](bug-many-arrays-crawl.md), [many-frees-are-slow](bug-many-frees-are-slow.md), [missed-revocation](bug-missed-revocation.md),
[narrow-leader](bug-narrow-leader.md), [narrow-link-repeats-reads](bug-narrow-link-repeats-reads.md), [nested-scopes-crawl](bug-nested-scopes-crawl.md),
[node-memory-snapshot](bug-node-memory-snapshot.md), [old-disk-counts-as-empty](bug-old-disk-counts-as-empty.md), [old-roots-unchecked](bug-old-roots-unchecked.md),
[one-busy-line](bug-one-busy-line.md), [one-wrong-replica-halts](bug-one-wrong-replica-halts.md), [open-metrics](bug-open-metrics.md),
[open-mirror-counts-as-memory](bug-open-mirror-counts-as-memory.md), [others-wait-for-a-lost-home](bug-others-wait-for-a-lost-home.md), [outgoing-loss](bug-outgoing-loss.md),
[output-lost-at-commit](bug-output-lost-at-commit.md), [overload](bug-overload.md), [plain-beside-callers](bug-plain-beside-callers.md),
[plain-section-aborts](bug-plain-section-aborts.md), [polled-typing-is-missed](bug-polled-typing-is-missed.md), [procedure-sees-unsaved](bug-procedure-sees-unsaved.md),
[program-oom-aborts](bug-program-oom-aborts.md), [ptr-reads-outside](bug-ptr-reads-outside.md), [ptr-whole-refused](bug-ptr-whole-refused.md),
[pure-function-misuse](bug-pure-function-misuse.md), [pure-result-refused](bug-pure-result-refused.md), [read-only-copy-moves](bug-read-only-copy-moves.md),
[reader-floods](bug-reader-floods.md), [refound-from-first-file](bug-refound-from-first-file.md), [repairs-raise-pairs](bug-repairs-raise-pairs.md),
[retries-at-lost-home-block-line](bug-retries-at-lost-home-block-line.md), [round-trips-leap](bug-round-trips-leap.md), [second-cut-ends-repair](bug-second-cut-ends-repair.md),
[second-restore-is-lost](bug-second-restore-is-lost.md), [slight-loss-moves-homes](bug-slight-loss-moves-homes.md), [slow-body-holds-others](bug-slow-body-holds-others.md),
[slow-handover-fails](bug-slow-handover-fails.md), [slow-link-never-commits](bug-slow-link-never-commits.md), [slow-reader-starves](bug-slow-reader-starves.md),
[snapshot-blocks-reads](bug-snapshot-blocks-reads.md), [stall-at-full-load](bug-stall-at-full-load.md), [stalled-link-tail](bug-stalled-link-tail.md),
[starved-leader](bug-starved-leader.md), [starved-reader-holds-writers](bug-starved-reader-holds-writers.md), [stolen-job-refused](bug-stolen-job-refused.md),
[stopped-together-rsync-skips](bug-stopped-together-rsync-skips.md), [symbolic-library-aborts](bug-symbolic-library-aborts.md),
[tableless-frame-on-fiber](bug-tableless-frame-on-fiber.md), [throttled-leader-keeps-homes](bug-throttled-leader-keeps-homes.md),
[throwing-calls-slow-others](bug-throwing-calls-slow-others.md), [trap-refuses-shell](bug-trap-refuses-shell.md), [twin-beside-old-disks](bug-twin-beside-old-disks.md),
[twin-in-a-pair](bug-twin-in-a-pair.md), [twin-takes-disks](bug-twin-takes-disks.md), [typed-copy-hides-pointer](bug-typed-copy-hides-pointer.md),
[unchanged-then-fenced-write](bug-unchanged-then-fenced-write.md), [unchecked-closures](bug-unchecked-closures.md), [undeclared-state](bug-undeclared-state.md),
[unfenced-sleeper](bug-unfenced-sleeper.md), [unsaved-job-needs-its-machines](bug-unsaved-job-needs-its-machines.md), [unseen-layout-change](bug-unseen-layout-change.md),
[up-keeps-its-ports](bug-up-keeps-its-ports.md), [upload-shields-limping-leader](bug-upload-shields-limping-leader.md), [versions-lost-at-restart](bug-versions-lost-at-restart.md),
[very-late-machine-failover](bug-very-late-machine-failover.md), [yielding-bodies-hold-others](bug-yielding-bodies-hold-others.md).

**The others:**
[add-before-level-is-written](bug-add-before-level-is-written.md), [add-beside-calls](bug-add-beside-calls.md), [add-counts-machine-twice](bug-add-counts-machine-twice.md),
[added-node-never-answers](bug-added-node-never-answers.md), [added-node-not-named](bug-added-node-not-named.md), [added-three](bug-added-three.md),
[afresh-after-replace](bug-afresh-after-replace.md), [all-empty](bug-all-empty.md), [alloc-beside-a-late-home](bug-alloc-beside-a-late-home.md),
[alloc-waits-behind-doubt](bug-alloc-waits-behind-doubt.md), [array-destroy-late-write](bug-array-destroy-late-write.md),
[attach-binds-dying-history](bug-attach-binds-dying-history.md), [attachments-all-dial](bug-attachments-all-dial.md),
[audit-strangers-false-alarm](bug-audit-strangers-false-alarm.md), [backlog-on-return](bug-backlog-on-return.md), [backup-after-force](bug-backup-after-force.md),
[backup-gets-no-answer](bug-backup-gets-no-answer.md), [backup-hangs](bug-backup-hangs.md), [backup-over-key](bug-backup-over-key.md),
[backup-restore-narrow-link](bug-backup-restore-narrow-link.md), [backup-stalls-cells](bug-backup-stalls-cells.md), [backup-window-stays-shut](bug-backup-window-stays-shut.md),
[bad-bit-costs-right-side](bug-bad-bit-costs-right-side.md), [bad-block-ahead](bug-bad-block-ahead.md), [bad-in-every-last-frame](bug-bad-in-every-last-frame.md),
[bad-last-frame-beside-empty](bug-bad-last-frame-beside-empty.md), [bare-start-spoils-trust](bug-bare-start-spoils-trust.md), [batched-doubt](bug-batched-doubt.md),
[behind-replica-blocks-way-out](bug-behind-replica-blocks-way-out.md), [blank-end](bug-blank-end.md), [block-in-run](bug-block-in-run.md),
[braces-drop-order](bug-braces-drop-order.md), [call-keeps-lines-ever-longer](bug-call-keeps-lines-ever-longer.md), [call-loses-its-place](bug-call-loses-its-place.md),
[call-many-blocks](bug-call-many-blocks.md), [call-regathers-one-by-one](bug-call-regathers-one-by-one.md), [call-takes-cpp-locale](bug-call-takes-cpp-locale.md),
[calls-behind-a-miss](bug-calls-behind-a-miss.md), [calls-stuck-at-thread-limit](bug-calls-stuck-at-thread-limit.md), [cancel-loses-to-restart](bug-cancel-loses-to-restart.md),
[cancel-misses-waiting-restart](bug-cancel-misses-waiting-restart.md), [captures-split-executors](bug-captures-split-executors.md),
[catch-up-floods-link](bug-catch-up-floods-link.md), [chaos-picks-in-mid-move](bug-chaos-picks-in-mid-move.md), [chaos-restart-race](bug-chaos-restart-race.md),
[check-misses-edge](bug-check-misses-edge.md), [clang-reads-ahead](bug-clang-reads-ahead.md), [clone-leaves-its-original](bug-clone-leaves-its-original.md),
[closed-link-passes-for-death](bug-closed-link-passes-for-death.md), [cluster-file-race](bug-cluster-file-race.md), [commit-after-last-backup](bug-commit-after-last-backup.md),
[commit-in-run](bug-commit-in-run.md), [copies-run-at-once](bug-copies-run-at-once.md), [copies-share-hedge](bug-copies-share-hedge.md),
[copies-share-ids](bug-copies-share-ids.md), [copy-inside-a-directory](bug-copy-inside-a-directory.md), [copy-of-renamed-folder](bug-copy-of-renamed-folder.md),
[copy-reuses-nonces](bug-copy-reuses-nonces.md), [cost-of-empty-space](bug-cost-of-empty-space.md), [crash-kills-executors](bug-crash-kills-executors.md),
[crossed-turns](bug-crossed-turns.md), [cut-delays-election](bug-cut-delays-election.md), [cut-ends-repair](bug-cut-ends-repair.md),
[cut-off-before-order](bug-cut-off-before-order.md), [cut-off-without-view](bug-cut-off-without-view.md), [cut-start-leaves-disks](bug-cut-start-leaves-disks.md),
[damage-forgets-dispute](bug-damage-forgets-dispute.md), [damaged-frame-passes-for-last](bug-damaged-frame-passes-for-last.md),
[dead-callers-batch-late](bug-dead-callers-batch-late.md), [declared-anonymous-no-build](bug-declared-anonymous-no-build.md), [demotion-ends-dispute](bug-demotion-ends-dispute.md),
[depends-on-skips-fields](bug-depends-on-skips-fields.md), [derived-unseen](bug-derived-unseen.md), [detach-leaves-executor](bug-detach-leaves-executor.md),
[discarded-serve](bug-discarded-serve.md), [dismissed-majority](bug-dismissed-majority.md), [dispute-ends-unsettled](bug-dispute-ends-unsettled.md),
[dispute-ends-without-the-wrong-one](bug-dispute-ends-without-the-wrong-one.md), [dispute-never-admits-newcomer](bug-dispute-never-admits-newcomer.md),
[dispute-never-ends](bug-dispute-never-ends.md), [disputed-reads](bug-disputed-reads.md), [dormant-leader-falls-silent](bug-dormant-leader-falls-silent.md),
[doubled-timeout-overflows](bug-doubled-timeout-overflows.md), [down-hides-no-save](bug-down-hides-no-save.md), [down-wrong-pid](bug-down-wrong-pid.md),
[downtime-moves-homes](bug-downtime-moves-homes.md), [draft-dropped-for-less](bug-draft-dropped-for-less.md), [early-copy-keeps-ports](bug-early-copy-keeps-ports.md),
[echo-of-another-clock](bug-echo-of-another-clock.md), [edited-addresses](bug-edited-addresses.md), [edited-clone](bug-edited-clone.md),
[empty-function-steals-twin](bug-empty-function-steals-twin.md), [empty-peer-blocks-repair](bug-empty-peer-blocks-repair.md), [ended-epochs-grow](bug-ended-epochs-grow.md),
[endless-copy](bug-endless-copy.md), [endless-offers](bug-endless-offers.md), [excuse-without-heritage](bug-excuse-without-heritage.md),
[executor-float-mode](bug-executor-float-mode.md), [executor-misses-zone](bug-executor-misses-zone.md), [executor-static](bug-executor-static.md),
[executor-surroundings](bug-executor-surroundings.md), [executor-undo](bug-executor-undo.md), [exempt-flexible-no-build](bug-exempt-flexible-no-build.md),
[exit-through-err](bug-exit-through-err.md), [exit-under-call](bug-exit-under-call.md), [exit-under-dlopen](bug-exit-under-dlopen.md),
[exiting-executor-declines-all](bug-exiting-executor-declines-all.md), [failed-up-bars-copy](bug-failed-up-bars-copy.md),
[failover-admits-destroyed-array](bug-failover-admits-destroyed-array.md), [false-conflicts](bug-false-conflicts.md), [fenced-by-own-questions](bug-fenced-by-own-questions.md),
[fenced-by-own-write](bug-fenced-by-own-write.md), [fetch-younger-than-its-call](bug-fetch-younger-than-its-call.md), [field-sees-zeros](bug-field-sees-zeros.md),
[finish-fences-reader](bug-finish-fences-reader.md), [finish-waits-for-dead-node](bug-finish-waits-for-dead-node.md), [five-before-they-know](bug-five-before-they-know.md),
[flexible-array-lost](bug-flexible-array-lost.md), [flexible-array-of-ptrs-misread](bug-flexible-array-of-ptrs-misread.md), [force-drops-last-copy](bug-force-drops-last-copy.md),
[force-meets-handover](bug-force-meets-handover.md), [force-outruns-repair](bug-force-outruns-repair.md), [force-then-no-leader](bug-force-then-no-leader.md),
[force-trusts-removed](bug-force-trusts-removed.md), [forced-failed-try](bug-forced-failed-try.md), [forced-half-section](bug-forced-half-section.md),
[forced-survivor-exits](bug-forced-survivor-exits.md), [forced-unwind-swallowed](bug-forced-unwind-swallowed.md), [forged-time](bug-forged-time.md),
[forgotten-after-force](bug-forgotten-after-force.md), [forgotten-order](bug-forgotten-order.md), [forgotten-order-takes-slots](bug-forgotten-order-takes-slots.md),
[fork-beside-plain-executor](bug-fork-beside-plain-executor.md), [former-directories](bug-former-directories.md), [former-leaders-keep-memory](bug-former-leaders-keep-memory.md),
[former-three](bug-former-three.md), [founded-beside-older-node](bug-founded-beside-older-node.md), [freed-by-calls](bug-freed-by-calls.md),
[freight-shards-advice](bug-freight-shards-advice.md), [full-disk-deletes-before-base](bug-full-disk-deletes-before-base.md), [full-disks-end-reads](bug-full-disks-end-reads.md),
[full-leaver-never-leaves](bug-full-leaver-never-leaves.md), [full-node-refuses-backups](bug-full-node-refuses-backups.md),
[full-node-refuses-operator](bug-full-node-refuses-operator.md), [gdb-misses-far-element](bug-gdb-misses-far-element.md), [gdb-misses-own-writes](bug-gdb-misses-own-writes.md),
[gdb-misses-writes-with-lto](bug-gdb-misses-writes-with-lto.md), [gdb-reads-zeros](bug-gdb-reads-zeros.md), [give-up-for-a-later-member](bug-give-up-for-a-later-member.md),
[given-up-node-still-runs](bug-given-up-node-still-runs.md), [go-back-unrotates](bug-go-back-unrotates.md), [gone-from-the-line](bug-gone-from-the-line.md),
[greenlets-still-mix](bug-greenlets-still-mix.md), [greenlets-wait-for-own-claims](bug-greenlets-wait-for-own-claims.md), [half-blind-write](bug-half-blind-write.md),
[half-restored-cluster-opened](bug-half-restored-cluster-opened.md), [hand-over-stalls](bug-hand-over-stalls.md), [heap-using-not-found](bug-heap-using-not-found.md),
[hedged-copies](bug-hedged-copies.md), [homes-never-age](bug-homes-never-age.md), [hundred-and-flexible](bug-hundred-and-flexible.md),
[hung-checkpoint-withholds](bug-hung-checkpoint-withholds.md), [hung-home-blocks-start](bug-hung-home-blocks-start.md),
[hung-node-makes-program-limp](bug-hung-node-makes-program-limp.md), [id-after-snapshot](bug-id-after-snapshot.md), [idle-poppers-swamp-homes](bug-idle-poppers-swamp-homes.md),
[idle-readers-block](bug-idle-readers-block.md), [inner-throw-refused](bug-inner-throw-refused.md), [inspect-passes-lost-logs](bug-inspect-passes-lost-logs.md),
[install-misplaces-prefix](bug-install-misplaces-prefix.md), [killed-stepd-hangs-run](bug-killed-stepd-hangs-run.md), [large-entry-election](bug-large-entry-election.md),
[large-read-times-out](bug-large-read-times-out.md), [large-starved](bug-large-starved.md), [large-thread-locals](bug-large-thread-locals.md), [last-frame](bug-last-frame.md),
[last-runs-program-writes](bug-last-runs-program-writes.md), [late-link-cold-windows](bug-late-link-cold-windows.md), [late-machine-failover](bug-late-machine-failover.md),
[late-verdict](bug-late-verdict.md), [latent-damage-spared-too-much](bug-latent-damage-spared-too-much.md), [layout-ignores-order](bug-layout-ignores-order.md),
[layout-refuses-fractions](bug-layout-refuses-fractions.md), [learner-keeps-dispute](bug-learner-keeps-dispute.md), [letters-overtake-output](bug-letters-overtake-output.md),
[libc-heap-first-use-races](bug-libc-heap-first-use-races.md), [library-replaced-before-define](bug-library-replaced-before-define.md),
[library-waits-for-itself](bug-library-waits-for-itself.md), [listed-calls-abort](bug-listed-calls-abort.md), [little-memory-after-full](bug-little-memory-after-full.md),
[live-copy-put-back](bug-live-copy-put-back.md), [load-doubles-timeout](bug-load-doubles-timeout.md), [load-keeps-scratch](bug-load-keeps-scratch.md),
[load-step-passes-timeout](bug-load-step-passes-timeout.md), [load-writes-destroyed-array](bug-load-writes-destroyed-array.md), [loads-hold-room](bug-loads-hold-room.md),
[local-pointer](bug-local-pointer.md), [lone-home-old-disk-locks](bug-lone-home-old-disk-locks.md), [lone-node-not-restarted](bug-lone-node-not-restarted.md),
[long-readers-stop-counters](bug-long-readers-stop-counters.md), [loop-becomes-memcpy](bug-loop-becomes-memcpy.md), [loose-entries-term-reused](bug-loose-entries-term-reused.md),
[lost-after-put-back](bug-lost-after-put-back.md), [lost-checkpoint-drops-dispute](bug-lost-checkpoint-drops-dispute.md), [lost-greeting](bug-lost-greeting.md),
[lost-home-allocs](bug-lost-home-allocs.md), [lost-home-says-unchanged](bug-lost-home-says-unchanged.md), [lost-log-costs-right-side](bug-lost-log-costs-right-side.md),
[lost-vote-undoes-intact-home](bug-lost-vote-undoes-intact-home.md), [many-frees](bug-many-frees.md), [many-programs-at-thread-limit](bug-many-programs-at-thread-limit.md),
[many-replicas-no-catalogue](bug-many-replicas-no-catalogue.md), [map-keeps-its-tables](bug-map-keeps-its-tables.md), [marker-by-another-path](bug-marker-by-another-path.md),
[marker-stalls-all](bug-marker-stalls-all.md), [merged-stores-hide-pointer](bug-merged-stores-hide-pointer.md), [metric-space](bug-metric-space.md),
[mirror-count-per-library](bug-mirror-count-per-library.md), [mirror-counts-as-memory](bug-mirror-counts-as-memory.md), [mirrors-use-up-mappings](bug-mirrors-use-up-mappings.md),
[most-disks-put-back](bug-most-disks-put-back.md), [mount-not-followed](bug-mount-not-followed.md), [move-restarts-with-each-leader](bug-move-restarts-with-each-leader.md),
[moved-fiber-uses-old-thread](bug-moved-fiber-uses-old-thread.md), [moves-that-still-vanish](bug-moves-that-still-vanish.md), [narrow-link-in-cells](bug-narrow-link-in-cells.md),
[narrow-reader](bug-narrow-reader.md), [narrow-restore-deposes](bug-narrow-restore-deposes.md), [nested-snapshot](bug-nested-snapshot.md),
[new-dir-not-flushed](bug-new-dir-not-flushed.md), [new-key-fences-reader](bug-new-key-fences-reader.md), [no-room-stays-behind](bug-no-room-stays-behind.md),
[no-space-waits-for-live-load](bug-no-space-waits-for-live-load.md), [null-root-keeps-room](bug-null-root-keeps-room.md), [null-root-tag](bug-null-root-tag.md),
[old-and-empty](bug-old-and-empty.md), [old-collections-refused](bug-old-collections-refused.md), [one-key-no-roles](bug-one-key-no-roles.md),
[order-about-no-page](bug-order-about-no-page.md), [order-in-anothers-name](bug-order-in-anothers-name.md), [other-body](bug-other-body.md), [other-line](bug-other-line.md),
[others-typing-stops-restart](bug-others-typing-stops-restart.md), [outage-retry-claims-again](bug-outage-retry-claims-again.md), [outvoted-while-away](bug-outvoted-while-away.md),
[overtaken-in-line](bug-overtaken-in-line.md), [overwritten-end-passes-for-old](bug-overwritten-end-passes-for-old.md), [own-allocator-rewound](bug-own-allocator-rewound.md),
[own-scope-taken-for-foreign](bug-own-scope-taken-for-foreign.md), [owner-moved-out](bug-owner-moved-out.md),
[padded-assignment-saves-pointer](bug-padded-assignment-saves-pointer.md), [paused-before-order](bug-paused-before-order.md), [peek-leaves-hole](bug-peek-leaves-hole.md),
[plain-call-extern-const](bug-plain-call-extern-const.md), [plain-union](bug-plain-union.md), [plugin-has-other-section](bug-plugin-has-other-section.md),
[plugin-load-throws-across-runtimes](bug-plugin-load-throws-across-runtimes.md), [plugin-runs-old-call](bug-plugin-runs-old-call.md),
[plugin-takes-old-layout](bug-plugin-takes-old-layout.md), [pointers-past-256-unchecked](bug-pointers-past-256-unchecked.md), [poisson-aborts](bug-poisson-aborts.md),
[ports-taken-while-down](bug-ports-taken-while-down.md), [prefetch-overtakes-fetch](bug-prefetch-overtakes-fetch.md), [procedure-reads-globals](bug-procedure-reads-globals.md),
[program-bits-uncapped](bug-program-bits-uncapped.md), [program-stood-still-10s](bug-program-stood-still-10s.md), [ptr-arrow-writeback](bug-ptr-arrow-writeback.md),
[ptr-copies](bug-ptr-copies.md), [ptr-part-reads-stale](bug-ptr-part-reads-stale.md), [ptr-part-retry](bug-ptr-part-retry.md),
[py-forked-child-hangs](bug-py-forked-child-hangs.md), [py-loop-gives-deleted](bug-py-loop-gives-deleted.md), [py-set-root-drops-tag](bug-py-set-root-drops-tag.md),
[py-shuffle-loses-structs](bug-py-shuffle-loses-structs.md), [py-span-from-span-refused](bug-py-span-from-span-refused.md), [py-stale-handle](bug-py-stale-handle.md),
[py-update-drops-bits](bug-py-update-drops-bits.md), [py-write-in-reader](bug-py-write-in-reader.md), [readd-keeps-domain](bug-readd-keeps-domain.md),
[reader-among-adders](bug-reader-among-adders.md), [reader-forges-time](bug-reader-forges-time.md), [reader-loses-at-hand-over](bug-reader-loses-at-hand-over.md),
[reader-speaks-for-another](bug-reader-speaks-for-another.md), [rebooted-copy-counts-as-done](bug-rebooted-copy-counts-as-done.md),
[rebuild-ends-dispute](bug-rebuild-ends-dispute.md), [recent-goes-back](bug-recent-goes-back.md), [recovery-waits-for-all](bug-recovery-waits-for-all.md),
[reference-fields](bug-reference-fields.md), [rejected-majority](bug-rejected-majority.md), [relay-behind-its-backlog](bug-relay-behind-its-backlog.md),
[remount-looks-copied](bug-remount-looks-copied.md), [removal-costs-right-side](bug-removal-costs-right-side.md), [remove-gives-no-reason](bug-remove-gives-no-reason.md),
[removed-key-by-clock](bug-removed-key-by-clock.md), [removed-key-by-stale-file](bug-removed-key-by-stale-file.md), [removed-node-old-disk](bug-removed-node-old-disk.md),
[removed-node-shuts-old-file-out](bug-removed-node-shuts-old-file-out.md), [rename-hides-key](bug-rename-hides-key.md), [renamed-during-start](bug-renamed-during-start.md),
[repair-before-comparison](bug-repair-before-comparison.md), [repair-floods-link](bug-repair-floods-link.md), [repair-memory](bug-repair-memory.md),
[repair-reserve](bug-repair-reserve.md), [repair-room](bug-repair-room.md), [replace-trusts](bug-replace-trusts.md), [replay-peak](bug-replay-peak.md),
[reset-stream-aborts](bug-reset-stream-aborts.md), [resize-edits-foreign-file](bug-resize-edits-foreign-file.md), [restart-beside-full-disk](bug-restart-beside-full-disk.md),
[restart-spins-on-slow-disks](bug-restart-spins-on-slow-disks.md), [restart-tears-input](bug-restart-tears-input.md), [restart-through-link](bug-restart-through-link.md),
[restart-through-removed-folder](bug-restart-through-removed-folder.md), [restart-turns](bug-restart-turns.md), [restore-keeps-freed-pages](bug-restore-keeps-freed-pages.md),
[results-pile-up](bug-results-pile-up.md), [roots-half-section](bug-roots-half-section.md), [rotten-memory](bug-rotten-memory.md), [run-in-body](bug-run-in-body.md),
[salloc-drops-terminal](bug-salloc-drops-terminal.md), [salvage-census-never-ends](bug-salvage-census-never-ends.md), [salvage-obeys-restart](bug-salvage-obeys-restart.md),
[salvage-of-a-wrong-dir](bug-salvage-of-a-wrong-dir.md), [salvage-unforced-home](bug-salvage-unforced-home.md), [same-value-outcome-denied](bug-same-value-outcome-denied.md),
[second-observer](bug-second-observer.md), [second-root-from-single-node-disk](bug-second-root-from-single-node-disk.md),
[second-root-removed-node](bug-second-root-removed-node.md), [second-rotate-keeps-secret](bug-second-rotate-keeps-secret.md),
[second-round-keeps-locks](bug-second-round-keeps-locks.md), [set-root-keeps-old-layout](bug-set-root-keeps-old-layout.md), [shard-stops-load](bug-shard-stops-load.md),
[shared-cursor](bug-shared-cursor.md), [shared-stack-fibers-mix](bug-shared-stack-fibers-mix.md), [short-stalls-never-add-up](bug-short-stalls-never-add-up.md),
[short-timeout-retries-for-ever](bug-short-timeout-retries-for-ever.md), [short-timeout-unavailable](bug-short-timeout-unavailable.md),
[short-wait-misses-change](bug-short-wait-misses-change.md), [short-waits-pile-up](bug-short-waits-pile-up.md), [show-misses-keys](bug-show-misses-keys.md),
[show-wrong-chars](bug-show-wrong-chars.md), [shut-window](bug-shut-window.md), [silent-forced-root](bug-silent-forced-root.md), [sleeper-vouches](bug-sleeper-vouches.md),
[slot-locked-in-doubt](bug-slot-locked-in-doubt.md), [slot-move-drops-right-copies](bug-slot-move-drops-right-copies.md), [slow-crash-loop](bug-slow-crash-loop.md),
[slow-elections](bug-slow-elections.md), [slow-in-full-memory](bug-slow-in-full-memory.md), [slow-procedure](bug-slow-procedure.md),
[slurm-restart-drops-copy](bug-slurm-restart-drops-copy.md), [small-homes-move-slowly](bug-small-homes-move-slowly.md),
[small-load-needs-all-homes](bug-small-load-needs-all-homes.md), [spoilt-entry-on-disk](bug-spoilt-entry-on-disk.md), [spoilt-entry-outvotes](bug-spoilt-entry-outvotes.md),
[stable-sort-dangles](bug-stable-sort-dangles.md), [stack-walk-crashes-greenlets](bug-stack-walk-crashes-greenlets.md),
[staging-hangs-on-placement](bug-staging-hangs-on-placement.md), [stale-dispute-crawls-within-log](bug-stale-dispute-crawls-within-log.md),
[stale-dispute-repair-crawls](bug-stale-dispute-repair-crawls.md), [stale-dispute-stalls-repair](bug-stale-dispute-stalls-repair.md), [stale-end-record](bug-stale-end-record.md),
[stale-manifest-on-full-fs](bug-stale-manifest-on-full-fs.md), [stale-null](bug-stale-null.md), [stall-passes-for-no-cluster](bug-stall-passes-for-no-cluster.md),
[stamps-run-out](bug-stamps-run-out.md), [start-after-moves](bug-start-after-moves.md), [start-exceeds-memory](bug-start-exceeds-memory.md),
[start-many-homes](bug-start-many-homes.md), [start-peak](bug-start-peak.md), [started-elsewhere](bug-started-elsewhere.md),
[steps-forget-the-commit](bug-steps-forget-the-commit.md), [storms-spared-removed-founders](bug-storms-spared-removed-founders.md),
[strstr-on-the-space](bug-strstr-on-the-space.md), [subtractions-outrun](bug-subtractions-outrun.md), [suspended-program-commits](bug-suspended-program-commits.md),
[swept-source-seems-to-outlive](bug-swept-source-seems-to-outlive.md), [tableless-frame-splits-scopes](bug-tableless-frame-splits-scopes.md), [tag-collision](bug-tag-collision.md),
[term-that-never-was](bug-term-that-never-was.md), [terminal-torn-after-suspend](bug-terminal-torn-after-suspend.md),
[test-became-its-own-executor](bug-test-became-its-own-executor.md), [thread-start-aborts](bug-thread-start-aborts.md), [torn-beside-damage](bug-torn-beside-damage.md),
[torn-beside-unknown-end](bug-torn-beside-unknown-end.md), [trace-crashes-greenlets](bug-trace-crashes-greenlets.md), [trap-types-enter](bug-trap-types-enter.md),
[trust-outlives-withdrawal](bug-trust-outlives-withdrawal.md), [twin-and-empty-disk](bug-twin-and-empty-disk.md), [twin-beside-lost-directory](bug-twin-beside-lost-directory.md),
[twin-wipes-marker](bug-twin-wipes-marker.md), [twins-under-forced-root](bug-twins-under-forced-root.md), [two-blank-ends-advice](bug-two-blank-ends-advice.md),
[two-empty-disks-two-leaders](bug-two-empty-disks-two-leaders.md), [two-folders-share-disks](bug-two-folders-share-disks.md), [two-old-disks](bug-two-old-disks.md),
[two-pass-rsync-loses](bug-two-pass-rsync-loses.md), [two-plain-plugins](bug-two-plain-plugins.md), [typed-pointer-slips](bug-typed-pointer-slips.md),
[unasked-partner](bug-unasked-partner.md), [unaware-replica-loses-its-side](bug-unaware-replica-loses-its-side.md),
[unaware-replica-takes-wrong-entries](bug-unaware-replica-takes-wrong-entries.md), [unchecked-between-steps](bug-unchecked-between-steps.md),
[unexplained-on-real-machines](bug-unexplained-on-real-machines.md), [unkeyed-map-hash](bug-unkeyed-map-hash.md), [unnamed-wait](bug-unnamed-wait.md),
[unreadable-end-on-majority](bug-unreadable-end-on-majority.md), [unseen-frames-join-fibers](bug-unseen-frames-join-fibers.md),
[untaken-admission-doubts](bug-untaken-admission-doubts.md), [untold-process](bug-untold-process.md), [unwritable-disk-stops-recovery](bug-unwritable-disk-stops-recovery.md),
[up-in-a-copy](bug-up-in-a-copy.md), [up-rename-kills-cluster](bug-up-rename-kills-cluster.md), [upgrade-after-large-free](bug-upgrade-after-large-free.md),
[vanished-last-segment](bug-vanished-last-segment.md), [viewer-holds-up-restart](bug-viewer-holds-up-restart.md), [wait-blind-at-answered-home](bug-wait-blind-at-answered-home.md),
[wait-blind-past-4096-homes](bug-wait-blind-past-4096-homes.md), [wait-for-readers](bug-wait-for-readers.md), [wait-while-restoring](bug-wait-while-restoring.md),
[wall-beside-dead-machines](bug-wall-beside-dead-machines.md), [wall-stops-some-programs](bug-wall-stops-some-programs.md),
[walled-program-slows-others](bug-walled-program-slows-others.md), [warning-kills-nodes](bug-warning-kills-nodes.md), [whole-array-times-out](bug-whole-array-times-out.md),
[wide-call-times-out](bug-wide-call-times-out.md), [wide-doubt-freezes-slot](bug-wide-doubt-freezes-slot.md), [wide-reader-never-commits](bug-wide-reader-never-commits.md),
[wide-struct-stops-clang](bug-wide-struct-stops-clang.md), [wide-try-stalls-node](bug-wide-try-stalls-node.md), [wiretap-mixes-programs](bug-wiretap-mixes-programs.md),
[withdrawal-before-upgrade](bug-withdrawal-before-upgrade.md), [withdrawn-keys-return](bug-withdrawn-keys-return.md), [without-is-ignored](bug-without-is-ignored.md),
[woken-remove-says-run-again](bug-woken-remove-says-run-again.md), [word-stops-short](bug-word-stops-short.md), [writing-try-sees-old-state](bug-writing-try-sees-old-state.md),
[wrong-views-stay](bug-wrong-views-stay.md).
