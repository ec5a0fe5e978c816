# Checks of the library for 0.4

A model that wrote none of it tried to break serials, roots with no layout, `pop_many` and the approximate length, unwatched calls, and Python's interruptions.

## What ran
- A C program kept 24 arrays, maps and queues against their counts, destroyed them, and tried their stale handles. It ran on the real 0.3.0, then in both releases at once while the nodes were killed and upgraded in turn.
  It stayed attached through `upgrade --finish`, with loads, paused nodes, and killed and paused programs. Backups of each stage went into clusters of both releases, and a salvage into a new one.
- In Python, five consumers used `pop_many` on 1 and 64 shards while nodes were paused. Each of 3,000 entries came once, and no wake-up was missed.
- In C++, plain sections and calls took 2,000 pointers by `pop_many`, beside sections that popped and threw. Each came once.
- A timer's handler ran sections at a busy counter, and raised. All 22 exceptions came out, and the count was right.
- The 21st of 30 arrays was destroyed and replaced. Every kind of Python section refused it.

## Findings

| finding | outcome |
|---|---|
| A backup of level 3 restored into a cluster of level 2. Stale handles passed again, and programs of 0.3.0 could not use its collections. | Refused. |
| A backup that `--finish` overtook kept format 4, and lost the marks of level 3. | It fails, and says to take it again. |
| A small block of level 2 at an old collection's start let its stale handle into blocks of level 3 behind it. | Fixed: the block must hold the whole first allocation. |
| A stale old handle overwrites a block of level 2 that took all its memory. | [Open](../bugs/old-handle-reused-early.md). No migration can end it. |
| `hf_root_get_typed` with `differs` called a root with no layout different, and gave 0. A program of 0.3.0 that replaces such a root would have dropped its data. | It is `HF_INVALID`. |
| A Python body that deleted its parameter `frame` passed for a signal's handler. | [Fixed](../bugs/py-interruptions.md), but for a narrower case. |
| Read-only sections begun by hand, and retries, wait for each array. | [Reopened](../bugs/many-arrays-crawl.md). |

## Three faults of the program
All three reasons stand. Each is a [limit](../../docs/reference/limits.md) now, with an expected failure.

| limit | why |
|---|---|
| [undeclared-state](../bugs/undeclared-state.md) | It takes an explicit, false declaration. The only cure is to take shared procedures from C and Rust. |
| [call-sees-passing-zone](../bugs/call-sees-passing-zone.md) | It takes a shared procedure, and a program that changes the zone while that may run. `holdfast.h` promised the caller's zone with no exception, and now names this one. |
| [freed-pointer](../bugs/freed-pointer.md) | It takes a pointer that is kept between sections, or left linked. The stale and the right pointer have the same bits. |

## Changed tests

| test | verdict |
|---|---|
| `a_collection_is_not_called_damaged_by_lines_that_are_out_of_date` | As strict. It puts back an empty map's real bytes in place of zeros, and any `Invalid` still fails it. |
| `collections_of_layout_1_are_still_read_and_written` | As strict, on that release's real data. The map is checked key by key, and `use_up` empties the queues. |
| The tests of roots | As strict. What opened before is now refused, and the checks of tags and sizes have moved to `record_layout`. |
| `an_arrays_other_elements_are_used_while_its_first_home_is_lost`, `so_are_those_of_many_arrays` | Still true of the first home. That a section goes on without the check's home was given up on purpose, since it let stale writes through. |
| `a_destroyed_array_is_refused_while_its_first_home_fails_over`, `a_commit_does_not_wait_out_its_timeout_for_each_array` | Weaker: the fault no longer met the check. Each now runs at the seal's home too. |
| The tests of calls that moved to `plain::call` or to shared procedures | As strict. `forged.cpp` is stricter, since it waits for 50 runs in an executor. |
| `own_thread.cpp`, for the cases `depends-on-skips-fields` and `depends-on-skips-more` | As strict. It has all four kinds of difference, and also demands that no executor ran. |
| The expected failures of `undeclared-state` and `call-sees-passing-zone` | They had been deleted, and are back. |
| `nor_does_one_hold_up_its_own_threads_calls`, `nor_do_two_releases_of_a_plugin_in_one_process` | Weaker, though unchanged: their calls no longer took the executors' path. The first now shares its procedure, and the second has a twin with `plain::call`. |

## The second check: the ordered map, locks, barriers, a queue's calls and spare bytes

Another model that wrote none of it tried these, on real processes.

### The promises, and the record
Three C++ programs with plain pointers, built by GCC and Clang, logged each answer. One ran in the checking mode. Keys and values had 512 bytes, so leaves split and merged all the time.
In two runs, of 75 and 100 s, there were 10 kills and 9 pauses of programs, and 8 kills and 9 pauses of nodes. Python then read the data, and judged the log. No answer was wrong, and the only error was `Lapsed`.

| promise | how it was judged | answers |
|---|---|---|
| An ordered map loses no entry, and a range is exact in both directions. | Each writer's count says which keys it has. Scans read the counts too. | 33,545 writes, 11,939 scans |
| A scan sees no phantom. | A section inserts into a range only if that has under 30 entries. | 10,291 |
| A lock has one holder, whose sections fail once it has lapsed. | No holder's steps lie among another's. Some slept past their time limits. | 3,197 steps, 54 refusals |
| A barrier lets nobody through early, and a lost member breaks it. | After each wait, all ten members' arrivals are there. No rank is given twice. | 6,898 waits, 62 refusals |
| A queue's call takes effect once, and a claimed job is not lost. | Each pushed id is popped, completed or still there, once. The 15 that are missing are fewer than the 40 pops whose callers were killed. | 81,290 pushes |

A third run, of 50 s with 12 faults, followed the fix below, and was right too.

Without faults, these held too:
- Keys' order at the ends of each type, with every kind of bound, in Python. Python read floats, signed numbers and arrays that C++ had written in the same order.
- An ordered map against a model, with undone sections, older snapshots and loads.
- Stale handles and tokens are refused, also when a queue is destroyed under 32 callers. A lock that is lost after `validate` fails a section, and a load.
- 24 sleeping callers all wake for 24 entries. Barriers of 1, 8, 9 and 65 wait for their last member.
- On nodes of 0.3.0, `call_push` works, and the rest is refused with the upgrade step.
- An old build carries new fields, a bit-field and a pointer among them, through C++'s containers and Python's collections and records. `holdfast show` prints them.

Not tried: programs in C itself, Rust under faults, a count of leaks, and backups.

### Findings

| finding | outcome |
|---|---|
| In C++17, two builds put `double fuel` and `double toll` in the same spare bytes. Both were let in, and each changed the other's number. | [Fixed](../bugs/unnamed-new-fields.md). |
| Two roots lead to one object, and each of two builds records its field only on the root that it opens. Both are let in. | Not changed. It goes against the guide's second step, which now says why. A check across roots could go only by structs' names, which unrelated programs may share. |
| A slow member's wait for a complete round fails once somebody has joined again. | The guide now says so. Nobody passes early. |

### The changed test
`a_call_that_is_postponed_again_and_again_soon_goes_back_to_its_caller` demanded that such a call ends. Its two successors are right about the new rule, but together **weaker**: in both the wait ends by itself, so neither tests a bound.
Two bounds remain. A call is declined after 1,024 stops without getting farther, and it runs in its caller after two timeouts. `a_call_that_is_postponed_without_end_goes_back_to_its_caller` is the old test with the first bound: 11 s, where it had 1 s.
Our first draft allowed 6 s, and failed. It took the stops to be 5 ms apart, but an idle executor wakes only every 10 ms.

On real nodes, 48 threads pushed by calls until a space of 4 MiB was full. Each call ended within 0.75 s, and exactly the 26,389 that succeeded were stored.
With one replica, and a node down for 25 s, calls went on in five runs of six. In the other they waited until it was back, as calls in doubt must, and each was stored once.
