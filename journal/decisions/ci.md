# CI: build once, then run everything side by side

**The problem.** `.ci/run` took 35 to 43 minutes on 32 cores. It ran its phases and its 52 test programs one after another, and built the library nine times, some of them inside tests.
The tests of one program shared a process, the ports, the ports' book and a disk, and some failed now and then [for that reason](../runs/staging-under-load.md).

**The choice.** `scripts/test` starts all builds at once, and then runs the tests with cargo-nextest, each in namespaces of its own, on cores that are divided by the kind of test.
[The tests' page](../../testing/README.md#running-the-tests) says how to use it.

## What it costs
**It has not yet been timed on a quiet machine.** These seconds are from one run in a fresh clone, on 32 cores with a load of 130 to 250 from other work. It took 33 minutes, and only the CPU times carry over.

| step | cores | wall | CPU |
|---|---|---|---|
| the workspace, with its tests | all | 421 | 2,324 |
| three earlier releases | all | 686 | 1,978 |
| the release build | all | 621 | 1,654 |
| the `next-level` build | all | 598 | 928 |
| the wheel | all | 625 | 538 |
| the compiler passes | all | 212 | 136 |
| four linters | all | 481 | 733 |
| chaos, three at once | 0 to 5 | 215 | 294 |
| cases | 6 to 11 | 267 | 294 |
| other clusters | 12 to 19 | 353 | 948 |
| C and C++ | 20 to 31 | 839 | 3,041 |
| Python, packaging, doctests | 12 to 31 | 222 | 153 |
| simulator and models, at the lowest priority | 6 to 31 | 1,582 | 5,609 |

The critical path is CPU: 8,300 s of builds on 32 cores, and then 10,000 s of tests on 26. That gives an *estimated* 11 minutes. The build folder takes 9.3 GB.

**No test was dropped.** Before any other change to the tests, the 52 programs listed 2,865, of which 29 are ignored, and the logs name all the other 2,836. Beside them ran 16 doctests, 238 tests of Python, 70 cases and the packages' check.

## Options
| option | verdict |
|---|---|
| One run of nextest, with test groups | Groups only count tests, and their sizes are fixed in the file. Four runs under `taskset` reserve cores, and fit any machine. |
| One build folder for all | Cargo lets one command at a time into it. Separate folders compile the dependencies again, but side by side. |
| The linters with the workspace's profile | They then optimise build scripts and C code that they never run. Without that, clippy fell from 664 CPU s to 296, and rustdoc from 565 to 229. |
| The earlier releases whole | The first built its simulator and models too. The cases need only the command and the library. |
| A tmpfs over `/tmp` | It would hide a clone that lies there. Each test mounts one on a new folder. |
| User namespaces for those without root | Not tried. Tests would take themselves for root, and fail at a loop device where they now skip. |
| Each option of `for_each` as a test | Not done. The C and C++ tests are bound by CPU, and the longest start first. |

## What failed on the way
| test | cause | change |
|---|---|---|
| `a_small_write_in_a_process_that_has_no_room_at_all_…` | The product. The sweeper's thread began after the program had used up its memory, and the C library aborted it: 18 runs of 400. We had first suspected the thread that enlarges the futex table. | `attach` waits until that thread has begun: none of 400. |
| chaos, 7 and then 5 of 11 | Sections of over 2 s, with other work on its cores. With two cores each, at a high priority, all passed. | None. Chaos needs the machine to itself. |
| `the_page_shows_sections_faults_and_recoveries` | From reading, and a log with a round of over a second: one event names all the nodes that miss a survey. | It looks for node 1 anywhere in such an event. |
| `nested_sections_take_memory_in_proportion` | It bounded a ratio by 12, which is 11.4 as a rule. | It allows 2,560 bytes a level, and they take 2,046. |
| `wide_seeds_catch_deposed_leaders_and_fenced_programs` | One of its searches took over 200 CPU s on one thread, and ended last. | Eight threads share the same seeds. |

`a_copy_runs_beside_its_original` and `copies_of_copies_…` had failed by [a level that was noted late](../bugs/early-copy-keeps-ports.md), or by a port that another test took. `a_restart_that_overlaps_another_…` had met [a note's draft](../runs/staging-under-load.md).
Those causes were already mended, and no test now shares its ports with another. Each of the three passed 60 runs of 60, six at once on four cores of the crowded machine.
