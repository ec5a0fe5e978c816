# Leads from the testing of the connectors, and of faults known from other systems

Models that tested release 0.2.0 left these suspicions without a case. Another model followed each.

| lead | result | shown by |
|---|---|---|
| A section within a body in Rust commits twice. | [Fixed](../bugs/run-in-body.md). | `no_body_may_run_a_writing_section_a_load_or_a_call` |
| `set_root` from Python, or from C++ with no tag, drops the tag of a root of 0.1.0. | [Fixed](../bugs/py-set-root-drops-tag.md), in the one function that all languages use. | `a_program_that_has_no_tag_leaves_a_roots_tag_as_it_is` |
| A destroyed map reads as empty, and takes inserts. | [Fixed](../bugs/freed-memory-is-read.md), but **open** once its memory is allocated again. | That file's tests |
| `toupper` and `isalpha` answer in an executor's locale. | Ruled out, now that [a call's id has its locale](../bugs/executor-surroundings.md). | One run each with `g++ -O0` and `clang++ -O2`: busy calls from two processes, in C and in Latin-1 |
| Clang reads ahead outside a section. | A crash, and no wrong answer. [Fixed](../bugs/clang-reads-ahead.md). | `a_reference_is_not_read_ahead_outside_a_section` |
| A layout's unknown key has the value 1.5. | [Fixed](../bugs/layout-refuses-fractions.md). | `an_unknown_key_may_have_any_number_but_a_known_one_may_not` |
| Tasks of asyncio share a snapshot. | [Fixed](../bugs/py-write-in-reader.md) with generators. | `test_tasks_share_a_snapshot` |
| Unions are spoilt in maps, queues, and arrays of records. Unlisted fields get the process's bytes. | [Fixed](../bugs/py-update-drops-bits.md). | `test_storing_back_changes_no_byte` |
| `update` swaps columns. A DataFrame's labels, or masked values, are stored. | [Fixed](../bugs/py-update-drops-bits.md). | `test_storing.py` |
| A loop gives deleted keys. | [Fixed](../bugs/py-loop-gives-deleted.md). | The same |
| A variable that holds an array or a queue comes to mean another. | [Fixed](../bugs/py-stale-handle.md). | The same |
| Python writes a `__float128` as a `long double`, and C++ opens one as the other. | [Fixed](../bugs/show-wrong-chars.md). Under a root of 0.2.0, C++ cannot tell until `record_layout`. | `test_releases.py`, `marks.cpp` |
| A `char[12]` keeps its tail after a zero, and takes 12 bytes. | No bug: it is twelve bytes, as in NumPy, and cutting it would lose binary data. `show` now agrees. | `test_show_reads_them_too` |
| Two copies of a folder meet while the first's nodes are down. | [Fixed](../bugs/copies-run-at-once.md): a copy has another secret, whenever it starts. | Reading, and that file's tests. This timing was not staged |
| A cut-off copy of the last job writes into the next. | [Fixed](../bugs/last-runs-program-writes.md): each copy has a key file of its own. | Likewise |
| `srun`'s own failure passes for the program's. | It used up a copy's restarts. [Fixed](../bugs/slurm-restart-drops-copy.md). A kill by a cgroup was not tried. | Restarts of a real `slurmctld` |
| A run never ends after a copy's `slurmstepd` is killed. | [Fixed](../bugs/killed-stepd-hangs-run.md). | A kill of a real one |
| The documented script hides a failure, and undoes `down`. | Fixed: it submits again only at the status 75, and exits with the run's. | [The script](../../docs/operations/jobs.md) |
