# The journal

Why Holdfast is as it is. Each entry gives a problem, the options with their figures, the choice, and the wrong guesses.
Entries tell of the time when they were written; [docs](../docs/README.md) says what is true now. "The starting
design" is the sketch that we had before any code, and "traps" are the twelve mistakes that it warned of
([listed here](simulator.md)). BOX, RACK, FLEET and the like are [the set-ups](../docs/reference/workloads.md).

## The protocol
- [earlier-work](earlier-work.md): what we took from failure-atomic shared memory and hierarchical fault tolerance
- [commit-by-term](commit-by-term.md): a prepare names a term, so a "no" needs no log
- [outcomes-in-doubt](outcomes-in-doubt.md): keeping an answer for as long as its program may want it
- [calls-exactly-once](calls-exactly-once.md): a call has one witness, whose log decides that it ran once
- [executor](executor.md): running everybody's calls on one copy of the busy lines, and who yields a line
- [sharing-lines](sharing-lines.md): why plain sections and an executor starved each other of read-mostly lines
- [successors](successors.md): warming a new executor, and why one thread is still not enough on 64 machines
- [following-pointers](following-pointers.md): a home sends what a read leads to
- [follower-reports](follower-reports.md): the cost of replication, and half a round trip less
- [versions](versions.md): versions live only in the leader
- [restarts](restarts.md): never trust the disk
- [incarnations](incarnations.md): twins, histories and `force`: admit each start through the log
- [narrow-programs](narrow-programs.md): who decides how long others wait for a program with a bad link, and links that stand still
- [peer-estimator](peer-estimator.md): machines that limp, and a failover that is quick where all is punctual
- [grey-failures](grey-failures.md): when a leader that is alive should go
- [lost-packets](lost-packets.md): noticing a loss surely, and spare connections that make it cheap
- [stalling-disks](stalling-disks.md): where a section's time goes when all disks stall, and the changes that did not help
- [checkpoints](checkpoints.md): streams that end in the present
- [moving-slots](moving-slots.md): a move cuts time in two
- [fences](fences.md): what a fence can guarantee without a clock, and leases in logical time
- [deposed-leaders](deposed-leaders.md): every message from somebody who is out of date, and why it can be believed
- [timetable](timetable.md): gateways that always listen and send in step, and a third dimension
- [cells](cells.md): batching and control traffic at a thousand nodes

## Disk, network and speed
- [log](log.md): one log for a node, and its checkpoint files
- [repair](repair.md): mending damaged disks by page and by entry, scrubbing, and comparing replicas
- [speed](speed.md): where the main job's time goes, and what did and did not help
- [winning-back-box](winning-back-box.md): where the main job lost 13%, what won some of it back, and why 1.4 times is far
- [node-cpu](node-cpu.md): a node's CPU for each section, and why its homes share one thread
- [batching](batching.md): fewer entries, flushes and new blocks, and a gain on one machine that was a loss on another
- [transport](transport.md): what each encrypted byte and packet costs, and TCP under loss
- [contention](contention.md): queueing, backing off, and how many tries to let in
- [fair-waiting](fair-waiting.md): a busy line holds up only those who need it
- [hung-threads](hung-threads.md): claims that lapse and double, sections that starved, and timeouts that were not kept
- [large-homes](large-homes.md): no step of a node grows with its data
- [slow-machines](slow-machines.md): why the slowest machine and a stalled link set the latency at scale
- [overload](overload.md): why sections took over 2 s with no fault, and what a retry costs
- [runs-box](runs-box.md), [runs-contention](runs-contention.md), [runs-scale](runs-scale.md): the story of the runs in [bench/results](../bench/results)

## The program's side
- [compute-node](compute-node.md): one try, written once, and a few lanes
- [program-cpu](program-cpu.md): what a section costs the program, and the price of waking a thread
- [copies](copies.md): two processes with one memory, and what cannot be copied
- [cache](cache.md): a cache of spans
- [line-cache](line-cache.md): a cache of lines for writing tries
- [heap](heap.md): allocating inside sections
- [plain-pointers](plain-pointers.md): ordinary C++ in a section (the first attempt, on `-fgnu-tm`)
- [compiler-pass](compiler-pass.md): a pass of our own in its place, and why the tests had missed its wrong answers
- [lambdas](lambdas.md): sending a C++ lambda as a call: its name, its captures and its exceptions
- [priority-queues](priority-queues.md): queues whose every pointer costs a round trip, and the map
- [dispatch](dispatch.md): the solver's sections

## Operating
- [status](status.md): telling the truth when the root is down
- [absentees](absentees.md): going on without a dead voter: dismissals, and the operator's word
- [planner](planner.md): repair that always ends, and joint consensus for moves
- [placement](placement.md): growing, shrinking and restarting under load
- [shared-disks](shared-disks.md): several nodes on one small disk
- [room](room.md): memory and disks that fill up, and tables that grow during an outage
- [backup](backup.md): one moment of a space that is being written
- [forced-root](forced-root.md): after twelve readings, a forced root takes a census and believes nothing of its own
- [restores](restores.md): a command is a stale writer too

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
- [bench-verification](bench-verification.md): showing that each update is there exactly once
- [bench-linked](bench-linked.md): trees and queues as a user writes them, and receipts that verify them
- [bench-peers](bench-peers.md): making the peers fast

## Bugs, by what found them
- [bugs-simulator](bugs-simulator.md): the simulator, among them the ones that lost data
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
