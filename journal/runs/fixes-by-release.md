# What each release added and fixed

The [changelog](../../CHANGELOG.md) has only upgrade steps and changes of behaviour. These are the full lists, as they stood at each release.

## 0.3.0

### Stored data and directories

- Directories of 0.1.0 open whole after a large free or a moved slot. 0.2.0 could zero live pages there, and leave freed ones their bytes.
- A directory that its node has left (a boot without its volume, another `--dir`, a move by copying) counts as empty, so such directories no longer serve the past. Where most of a group's directories are such, it is `LOST` until the nodes run where they last served. A new directory costs one write of the node's marker.
- The original of a cloned device no longer counts as whole once the clone has served, where the kernel names the volumes. A copied directory takes over only once a marker can be written.
- A node follows a volume that is mounted above its directory, also with a relative `--dir`, and moves its data there.
- After `trust-disks off`, a node's marker keeps a copy from the time of trust from making a majority. That holds for a withdrawal under 0.2.0 too, once the upgraded node has joined.
- Under `trust-disks`, a node that once started without its volume beside a dead machine is trusted again with it.
- A slot leaves its home only once a quorum has agreed on its pages, so a wrong leader cannot replace the right copies. A move takes a round trip more for each MiB.
- `inspect` fails on a directory that has lost its log.

### Nodes

- A cluster recovers from a power loss on slow trusted disks and over a narrow link, and is founded while its nodes stall in turn. Probes, dials and searches for the root back off.
- A rolling restart, and any election, now ends on disks whose flushes take 400 ms.
- A stalled folder of markers, or a slow write of the note or the revoked keys, no longer stops a node. A stop waits up to 3 s for those files.
- On disks that something else has filled, the log keeps room for reads, elections and backups. Frees end one segment sooner, and new programs are refused near the very end.
- A node may restart beside one whose disk has long been full. Its groups then stop until it is back, and for about a second more.
- A node with a full disk can be removed from homes of one or two replicas. It then leaves uncompared.
- A rolling restart takes no node down beside a dead one, and halts while a node that has had its turn is down.
- A reader or snapshot holds up `restart`, `add` and `replace` only until it is a minute old, not for a minute at each node.
- An ordered restart, or up to three short absences in a row, no longer moves a node's replicas away. A crash loop loses them a few crashes later.
- A disk that stalls at least every 20 s loses its replicas once the stalls add up to `--repair-ms`.
- The repair of damaged pages no longer floods a narrow link.
- A home forgets old records even if none of its leaders lasts for 10 s.
- A dormant home whose leading replica falls silent is taken over within a second.
- Small homes no longer wait for each other's promotions when many nodes are replaced at once.
- A loss of 1 or 2% on all links causes hardly any elections, and a leap of all delays to 250 ms none. A leader that alone loses 5% takes up to 2 s to hand over, where it took 0.9 s.
- With cells, a root's leader that loses its large packets is found out within 5 s. The root used to pass back and forth for up to 15 s.

### Keys

- `rotate` refuses during an unfinished rotation, where it claimed to have drawn a new secret. If you ever ran it twice after a leak, rotate again.
- `rotate --finish` no longer locks out a second copy of the operator's file. Neither a scrape of a node's metrics nor a removed node that runs on holds it up.
- A removed machine's keys stay barred when its address is added again, once the upgrade is finished.
- A read-only key cannot end the snapshots of another key, once the upgrade is finished.
- A revoked key stays revoked when every directory is put back, since the markers keep it too.
- Read-only programs can no longer take all of a node's places from writers or commands. They get at most three quarters of the programs' places.

### Backups and salvage

- Backups, restores and loads keep less under way on a narrow link, so they cause fewer elections. A restore outlasts a link that narrows.
- A restore on links of a few Mbit/s no longer deposes leader after leader: 8 MiB at 8 Mbit/s take 19 s, not over 300.
- `backup` outlasts a stall of up to a minute at its start too.
- A salvage's damaged replicas lend each other pages before the root is forced, and `force` waits for that. It used to zero pages that another disk had. It takes 5 s more where damage remains, and refuses after 30 s if those replicas' nodes do not hear each other. Of replicas with equal logs, it goes on from the least damaged.
- A salvage ends although a home's only disk is from some restarts ago.
- `force` refuses while a node in `--without` answers, and its preview names the homes as well as the root.
- `force` says how much of a damaged log it leaves out.
- `force` goes on to the homes although the root that it has forced on holds an election, or the root is being handed over.

### `run` and `up`

- `holdfast run` closes the cluster to writers before its backup, until the next run has accepted the disks. So no confirmed commit is dropped at a run's start or end, and it saves after lost machines, on full disks, without node 0, and across changes of leader. A program with another key is now fenced at the end, instead of making the save fail.
- A run notices any node's disk that was put back, and restores the backup.
- A copy of a saved `--dir` founds its own cluster, so copies run at once and the original's keys do not open them. A copy of an `up` folder gets a new secret. A copy that may have been made while nodes ran is refused, even in the original's place. For that, `run` and `up` write a small file each second.
- A folder may be renamed at any time, though a run that is just starting then fails.
- Each start of each copy has its own key, which is revoked before a successor starts.
- `holdfast down` fails if the run has not saved. `--from` never loses its file. The documented job script passes failures on, and stops at `down`.
- A restarted copy 0 gets its whole input again, and an input file is left where that copy stopped reading. After more than 64 MiB from a pipe, or any input from a terminal, the run fails instead and says why. Piped input now passes through `run`: 1.0 GB/s against 3.4, in one run each on a crowded machine.
- Of the statuses above 128, only a shell's for a crash or kill cause a restart.
- A run that is stopped during its start exits with 75 or 76, and leaves no disks behind.
- Under Slurm, a copy whose machine reboots is started again, a preemption gives 75, and a short cut no longer hangs the run. This costs a small process for each copy, and a `squeue` every 5 s.
- A job's nodes ignore SIGTERM, so that a preempted run can save, and outlast a warning such as `--signal=USR1`. A run ends although a copy's `slurmstepd` was killed.
- `holdfast run` no longer uses up a copy's restarts in the seconds after Slurm's controller has restarted.
- Under `nohup`, a hang-up does not stop `run` or `up`. `run` ends although its parent has left SIGCHLD ignored.
- `run` and `up` flush the name of a new `--dir`, and a new local cluster avoids the ports of stopped ones.
- In a job, as under `salloc`, copy 0 gets what is typed at the run's terminal, where it got an empty input. Cost: what is typed ahead during such a run no longer reaches the shell, unless the run has `</dev/null`.
- `run` saves, and dead nodes are started again, after a rename of the folder that holds the `holdfast` command.
- A copy of the folder of `holdfast up` gets ports of its own at level 2, and runs beside its original. Cost: 0.2.0 refuses that copy's cluster file.
- A running copy of `holdfast run` can attach again after a rename of `--dir`.
- `run` and `up` find a renamed original beside its former name or beside the copy, so the copy no longer takes its keys or disks, unless it is put at the original's former path. A run whose folder is renamed and copied back during its backup saves its own folder.
- A folder of `up` that is copied by two passes of `rsync`, before and after `down`, has its last commits. Cost: `up` takes a second longer to stop, and one more for each of its copies that stops with it. It then gives all its nodes' files a new time.
- `up` stops when its folder is deleted, where it went on to start the nodes of the next cluster there.
- On another user's terminal, as after `su`, a restarted copy 0 no longer gets only the rest of the input: the run fails if it reads. Cost: so it does if its predecessor had read nothing.

### The other commands, and installing

- `holdfast node` restarts a machine's only node, and `run` a node that got SIGTERM.
- A removed node with a granted key shows a program with an old file the way.
- `add` refuses a known machine's name in other letters, and checks that it can write the cluster file before it takes back a removed node.
- `healthy` and `holdfast_healthy` are false during a restore and in a salvage. `holdfast_healthy` and the live page see a space that is all allocated.
- `status` no longer says to bring back a node that is running.
- `upgrade --finish` no longer says Done before the nodes have the new release, nor waits for a dead node when nothing is left to finish.
- `make install PREFIX=~/.local` works from any shell. A relative `PREFIX` or `DESTDIR`, or one with a space, is refused. The Debian package makes its user even if the group exists. CMake finds the package through `/lib` too.
- `give-up` no longer ends before the homes have the word when the root's election is slow.

### Sections, loads and collections

- A writing `run`, `load` or `call` inside a body is `Invalid` in C, C++ and Rust. It used to commit again at each try of the outer body.
- `wait_for_change` and `pop_wait` say "unchanged" only once the root and each home that was read have answered. That takes two round trips more, and in an outage up to the timeout.
- Open read-only sections no longer hold up a program's other sections.
- A read-only section that has lost its old versions fetches at once all that its earlier tries read, and so ends.
- A read-only section that keeps losing for want of old versions reads the present instead. If that loses too it claims its lines, and [makes writers wait](../bugs/starved-reader-holds-writers.md). Not with a read-only key.
- A destroyed map or queue is refused, and no longer reads as empty. Cost: one more line is read where a bucket or a shard has never had an entry.
- A destroyed `Array` is refused in Rust, C and C++ too. Cost: a section may read one more line for each array that it uses, and can then conflict with an allocation within 512 bytes of a small array. It waits for a failover of that line's home, for about a second at most.
- The check for a destroyed `Array` can cost a round trip for each array in a read-only section, unless one prefetch has named the same index of each ([many-arrays-crawl](../bugs/many-arrays-crawl.md)). A writing section checks all but its first eight together, so its `Invalid` may come from the commit. One write to each of 40,000 arrays takes 0.14 s, against 0.05 s unchecked.
- A map frees its tables as they are emptied. Cost: a removal that empties a bucket beyond the expected size takes one more round trip, and reads the buckets beside it.
- Rust's `Ptr::field` panics if its closure picks the part by reading its argument, which used to be all zeros.
- `NoSpace` comes only after dead loads were swept. While another process loads, a true one can take a second longer. Of loads that do not all fit, the oldest goes on and the others wait and run again.
- A load that has lost once no longer waits for its own claims, and idle workers in `pop_wait` no longer hold up pushes.
- In an outage, a step of a load fails after about one timeout, not two. So an upload no longer outlives an outage that is longer than that.
- A small load goes round a lost home. Each arena costs a round trip more.
- Sweeping or walking past a sparse load, and allocating above many small holes, no longer take time or memory for each run. An allocation goes round a lost home even if another was late.
- A section that frees many scattered blocks shares their round trips in its retries too.
- An async `pop_wait` that is not polled holds up its process's other workers for half a second at most.
- A program to which a node's port is closed goes round it in about a second, not two. If it is an executor, the others no longer wait 0.6 s for each of its lines in turn.
- A program with 2 MiB or more of thread-local variables no longer crashes. Rust's `Array::to_vec` has the timeout for each 32 MiB. A process with dozens of attachments no longer tests a slow node once for each.
- A C or C++ program whose `malloc` has run out can still run small sections. `libholdfast` keeps 4 MiB of addresses for that.
- With the nodes out of reach, a load's first allocation and its retry end at the timeout.
- A program that stays attached while every node goes back to a snapshot no longer keeps cached pages that were given up, nor its recent sections' moment: they take a new one after any outage of the whole cluster. [An open snapshot or try](../bugs/go-back-attached.md) still can.
- A program that stays attached while every node goes back to a snapshot no longer reads given-up data from its cache. Answers that subscribe, and notices, are a few bytes longer.
- An allocation no longer fails as `HF_INVALID` after many quick refusals from a home.

### Calls

- A call runs only where the locale, C++'s global locale and the time zone are its caller's, and the stack is as large (up to 1 GiB). Processes that differ in these, or in whether their processors have FMA, no longer share an executor. Nor do those whose global locale has no name.
- An executor follows each change of `TZ`. If its process has added to its environment, that takes two to four more system calls for each run. With Clang, it no longer initialises thread-locals for a `plain::call`. A process that changes its locale or zone twice while it is an executor runs its calls as sections from then on.
- `depends_on` compares every field of a declared class, and a set's comparison, and no padding of a struct. If it cannot see all of a value, the calls stay in their process.
- A plugin's new release no longer runs the old one's procedures. Defining a name again from another build is `HF_INVALID`.
- A call that is too wide for its executor, or that waits there past the timeout, runs in its caller.
- A call that loses lines to older sections asks for them all at once, so fewer calls pass 2 s on slow links.
- Programs that cannot start an executor no longer hold up each other's calls.
- Under `ulimit -s unlimited` and a `ulimit -v` or `-d` of 32 GiB or less, the main thread runs its calls itself.
- A call whose executor's process calls `setlocale` during its run does not count, and runs again in its caller.
- While a fiber is suspended in a procedure, its thread's other fibers can run sections.

### C++

- `->` no longer drops writes or reads zeros past `sizeof`: flexible arrays, a last array of one, and casts to a derived struct work. A class with a constructor or a private field must list its fields for that. Such a `->` reads more of its block, and conflicts on it.
- Any other write outside an object behind `->` throws `Invalid`, and so does a writing section's read of another page. That costs a system call for each page that a writing `->` touches.
- An object keeps one address throughout a read-only try. That costs a read-only `->` 1 to 3 ns.
- An open section's mirror no longer counts in full for `mlockall`, `ulimit -d` or strict overcommit. A part and then its whole also work under `ulimit -v`, and with many sections in a space of terabytes.
- A plugin from `dlopen` and its host follow `Ptr`s through the same section, also without `-rdynamic`. Two plugins may each use plain pointers.
- The checking mode refuses a write across a block's end at a multiple of 64 KiB.
- Fibers of one thread, greenlets too, no longer write through each other's section, and a fiber may change threads between its sections. Cost: about 3 ns for each access through a `Ptr`, and 10 ns or more in an inner section. With the other fixes here, a warm graph search by `Ptr` takes 2.5 times the local time, where it took 1.5. While several fibers of a thread are in sections, or a greenlet is in two, each access walks its stack, which takes about 2 µs. So does each inner section or `Using`, which [slows a deep recursion](../bugs/nested-scopes-crawl.md).
- Destroying a Boost fiber that is suspended in a body of `Space::run`, `Space::call` or `atomically` no longer crashes the process if the body's reads are stale.

### Plain sections

- An exception no longer leaves a block with two owners or none. If it leaves a section that moved a `unique_ptr` between the space and a variable that outlives it, the whole section is undone and throws `Invalid`. Each change of a `unique_ptr` in a section costs a call.
- A plain section that moves a `holdfast::` string or container into the space and then throws is undone whole, with `Invalid`. The elements used to be lost. Cost: in a section, sorting local `holdfast::` strings takes 1.3 to 1.7 times as long as in 0.2.0, and a loop that only moves them about twice.
- `std::stable_sort`, `stable_partition` and `inplace_merge` keep their elements' buffers. `= {}` keeps a map's or a set's comparison and hash. A move from a container's own child, and `merge` of an empty list, no longer crash.
- An inner section no longer ignores its snapshot or mode. A function with no code no longer makes a section run another's.
- A local pointer is refused in a `std::optional` or `std::variant`, after `qsort` or an inner exception, and as a member pointer. Stale bytes in padding are no longer taken for one, nor is one that `pop_back` or `erase` has removed.
- A pointer to a new local block that is hidden in a struct's array of numbers or bytes is no longer noticed if the process keeps a pointer to that block too, since it then looks like stale bytes.
- Plain sections no longer abort on `poisson_distribution`, a static after `stoi`, `-static-libstdc++`, or listed calls such as `<<` of a `bitset` and derived or moved string streams. `sputc` and `putc_unlocked` keep their order. An inner exception is no longer refused after an inserted node handle or an empty `pop`. A section releases its scratch memory as it goes.
- Plain sections may call `localtime`, `gmtime`, `asctime` and `ctime`.
- What a plain section printed to the standard streams before `Unknown` appears when `Space::outcome` finds that it has committed.
- Clang no longer stops a program by reading ahead through a reference into the space.
- gdb no longer reads zeros for far memory behind plain pointers. `print` fetches what it needs, also the elements of a vector; other commands and conditions of breakpoints say "Cannot access memory".
- A plain section can call into a shared library that is linked with `-Bsymbolic-functions`. That stopped the program.
- A plain section that stores a local pointer no longer walks its callers' frames, which could crash under greenlets.

### Layouts and `show`

- C++ roots refuse more changes: any other comparison or hash, also in `holdfast::` maps and sets; renumbered enums; swapped fields beside a `volatile` one or a bit-field; `__float128` for `long double`. GCC and Clang now agree on distributions and lambdas. Roots of 0.2.0 open as before.
- A C++ layout also shows enumerators that are powers of two, so renumbered flags are refused.
- A root that has no layout refuses a type that is larger than its block. Cost: one more line is read when an attachment first opens it.
- `set_root` from Python, or of a C++ type with no `holdfast_tag`, keeps the root's tag.
- `set_root` adds the program's `holdfast_tag`s, enumerators and template arguments to a stored layout that lacks them. A C++ plugin no longer takes an earlier plugin's layout. Rust and C++ can share a root that has a `Cursor`.
- C++: a reference member counts as a pointer, and `HOLDFAST_FIELDS` takes macros and names with commas. Both used to crash `set_root`.
- A layout may have any number under a key that Holdfast does not know.
- `holdfast roots` and `show --as` read one snapshot. `show` prints `char` bit-fields and non-ASCII `char`s as numbers, escapes text that is not UTF-8, shows a `char` array up to its last byte that is not zero, and finds every key of a map.

### Python

- Storing a record or a dict changes only the fields that it has. Bit-fields, unlisted fields, unions and padding are kept, or the store is refused. Cost: such a store reads its place.
- `Map.update` stores all of its entries or none, and takes `key` and `value` by name. It holds all of them in memory first. Labels of a DataFrame or a dict, masked values, and addresses from another try are no longer stored.
- A swap, rotation or `random.shuffle` that would lose a value raises `ValueError`, also through records, dicts, NumPy arrays or slices. Cost: about 10 µs for each struct that is read from an array or stored whole.
- A span that was only filled can be stored.
- A variable keeps its map, array or queue when the field that it came from gets another. A loop over a map skips keys that it has deleted, at the cost of one local look-up for each key.
- A `char` bit-field has its sign, and a `long double` that no `float` equals reads as NumPy's `longdouble`.
- Python no longer misreads a `__float128` under a root of 0.2.0. It refuses that, and a `long double` there, until `record_layout`.
- A child that was forked inside a body can write, and `with snapshot` blocks may end in any order.
- Python 3.11: a forked child no longer hangs if another thread was using a collection, and a thread that waits for a lost home no longer holds up the others.
- A greenlet may write while another of its thread waits inside a body.

## 0.2.0

### Added

For operators:

- `holdfast run` runs a program on a cluster of its own, on one machine or in a Slurm job, and carries the space over to the next job.
- Keys with roles: `holdfast grant` makes files for a node, a program and a read-only program. `revoke` and `rotate` withdraw keys under load. An existing cluster file is the operator's, and works until the first rotation.
- Upgrades under a running job, which can be rolled back until `holdfast upgrade --finish`. `restart` refuses a program that could not take over, and the node runs on.
- `make dist` builds a Debian package, a tarball and a wheel.
- `holdfast trust-disks on`, or `init --trust-disks`: if no disk is ever put back or cloned, a majority recovers with no operator.
- A new space can have 16 TiB. An existing one grows by a backup and a restore.
- `holdfast init --machines` chooses the nodes and homes for a size. `--homes` may be left out.
- `holdfast force --out FILE --moved N=HOST:PORT` salvages a cluster whose machines have new literal addresses.
- `holdfast roots` and `holdfast show` print the data, as text or JSON.

For programs:

- A Python package, with sections, the collections, and NumPy arrays that are typed by the stored layouts.
- C++'s standard containers can live in the space. A guide ports a solver with them.
- Typed roots keep the layouts of all types that they lead to, in Rust and C++. A program whose structs have changed is refused, where it used to read nonsense. Backups have format 4 to carry them.
- A load builds a large structure with no round trip for each block, and no limit of 16 MiB. `insert_many` adds to a map in few round trips.
- Snapshots and recent sections read cached pages with no round trip, in a state that is as old as the program allows.
- Maps take string keys and have a cursor. A queued entry can be removed or given a new priority. Plain sections can use maps and queues.
- Calls can name a key, and each key has an executor of its own. Rust's `define_with` lets processes share a procedure that needs a `Vec` or a `String`.
- `Ptr` is a random-access iterator, `Ptr::borrow` gives an ordinary array, and a `std::pair` can be stored.
- Plain pointers work with Clang, by the same flags as with GCC.
- Plain sections can read clocks, call `rand` and `drand48`, convert between numbers and text, write to string streams, and print. The compiler warns of a call that would stop one.
- A section can have a name, which the slow log, `conflicts` and `watch` show. The slow log gives addresses, and the time spent in the program.
- gdb prints objects in the space, and ThreadSanitizer is quiet on a correct program.
- Debug builds refuse a write past the end of a block, or to a freed one.

### Faster

Performance has the figures.

- A section costs its program and the nodes less CPU. A busy cluster on one machine that is short of cores makes fewer and fuller flushes and packets.
- `p->` and plain pointers cost much less for each access.
- Sections that walk large cached structures take fewer round trips, and no longer pass one by one after a change near the root.
- Hundreds of programs that share a few busy lines wait far less: nodes no longer delay small answers, and a scheduler starts each section when all its lines are free.
- An executor commits independent batches side by side, so calls no longer slow down as their data spreads over homes.
- Workers that wait on an empty sharded queue watch one line, and not one of each shard.
- In a cluster with cells, sections wait less for their stamps, and go round a link that falls behind.
- An idle node of a large cluster sends far fewer packets. Large clusters start sooner, close unused connections, and let many programs attach at once without delaying the others.
- An empty disk refills from up to three machines at once, and faster where the network has room.
- `backup` and `restore` work in parallel, and their memory no longer grows with the number of blocks. A backup needs temporary room beside its file, for up to an eighth of the data.

### Fixed

Lost data and wrong answers:

- A machine that was replaced while it was cut off no longer serves stale data beside an empty disk.
- A move, a repair or the loss of a log no longer deletes the only right copy among replicas that differ.
- A node that started before its volume was mounted no longer overwrites the end of the log on that volume. It restarts on the volume by itself.
- A commit that is called after its program was fenced always fails. It could succeed if a hypervisor had stopped the clocks of the program and of its home. Each commit that follows a read now takes one more round trip to the root.
- A procedure that reads a global variable no longer gets another process's value when its line is busy.
- `freight` refuses a value that it would understand only in part, such as `CAPACITY : 12 000`, and reads its files as Windows and spreadsheets save them.

Outages and delays:

- A node behind a closed port, or on a path that loses large packets, loses its homes within 5 s, and `status` names the cause. A program that cannot dial a node goes through another.
- Two running nodes of three go on by themselves after a firewall has rejected one of them.
- Replicas on a full or hung disk, or on a node that keeps crashing, are rebuilt elsewhere after `--repair-ms`.
- Reads go on when disks with btrfs are full, and when disks have run out of inodes.
- A leader with a full log no longer hands over when the election would wait for another full log.
- One home that stalls no longer swamps the other homes of a large cluster.
- An executor that is still fetching its lines no longer sends calls back to their callers after a second.
- A log whose reader has stopped or left, or whose disk is full, no longer blocks or ends a node, a command or a program.

Commands and surroundings:

- `status` says `FULL` while writes or allocations are refused, and shows how much of the space is allocated. A replica on a full disk no longer counts as caught up.
- `restore` waits for a new cluster to become healthy, where a change of leader could make it give up.
- `give-up` says "Done" only once every group has a leader.
- `add` and `replace` order nothing if they cannot rewrite the cluster file.
- `backup` and `init` write where a link leads instead of replacing the link, and refuse `/dev/stdout`.
- Commands wait for slow name servers. `status` names a look-up that fails, and does not offer `give-up` for it.
- Every address of a host name is used, IPv6 too, and a node follows its own name to a new address.
- A node keeps to its cgroup's `memory.high`, and does not divide a cgroup that it has to itself.
- A node that is refused memory as it starts a thread says how much it needs, where it used to abort.
- SIGTERM stops every command as a container's first process, and `holdfast node` without `--id` passes it on to its nodes.
- The systemd unit keeps the data on a volume that is mounted on `/var/lib/holdfast`, and its CPU weight counts against the machine's programs.
- A program no longer crashes when it runs under Valgrind.
- `cargo add holdfast --git URL` works.
- `make install` works with GCC 12 to 15, and installs the rest where the pass for plain pointers cannot be built.
