# Trying to break 0.4.0's changes to C++

A model that wrote none of them used plain sections, `Ptr` and typed roots from the documents, on three real nodes, with GCC and Clang at `-O0` and `-O2`.

## Found and fixed

Each test failed first.

| what a user saw | now | test |
|---|---|---|
| `throw new Error(std::move(older))` or `throw owner.release()`, after a change: the outer variable and the exception both owned the memory, and it was freed twice. A pointer has no destructor for the [dry run](../decisions/undoing-whole.md). | `Invalid`, if what is thrown by pointer holds a pointer that the undoing would give back. | `one_that_is_thrown_by_pointer_is_whole_or_invalid` |
| `throw new Error` dangled if an outer variable led to it, even by a stale word in a cleared vector. | A thrown pointer keeps all that it leads to. A stale word in it can leak one of the section's blocks. | The same. |
| `restart_on_change` slept for ever if what changed had been read by `snapshot_read`. | `Invalid`, in or after a snapshot read. | `a_section_cannot_wait_for_what_it_has_read` |
| A snapshot read saw zeros in a variable that held a container moved out of the space. | `Invalid`. | `it_does_not_misread_a_container_that_was_moved_out` |
| A debug build no longer refuses a `Ptr`'s index into the next block, and the changelog did not say so. | It says so. The check is [not back](../bugs/checking-mode-misses.md). | |

An exception object's raw pointer or reference is still not followed: it may lead to an outer variable that has reverted, or to older memory that its old owner has back. The guide and the upgrade step say so.
Refusing those would stop `throw Failed{job}`, and would take stale padding for pointers.

## What held

- About 70 small programs: exceptions that own strings, containers, `std::function` and `shared_ptr`; sections in handlers and in destructors during unwinding; inner sections; locks; snapshot reads with collections, loads and newer blocks. `exception_ptr` and `throw_with_nested` are refused clearly.
- 44 pairs of field types in C++17, written in one order and opened in the other, within and across the compilers. No swap passed.
- One run of 50 s, with 12 threads in four programs. Each section moved a local string into the space, read a snapshot, printed a receipt, and often threw from an inner section.
  Nodes were killed and paused, singly, as a majority and all at once. One program was paused for 8 s and one was killed. Every snapshot's sum was right, local memory agreed with each outcome, and the 3,519 commits had one receipt each.

## Three limits

[checking-mode-misses](../bugs/checking-mode-misses.md), [typed-copy-hides-pointer](../bugs/typed-copy-hides-pointer.md) and the rest of [output-lost-at-commit](../bugs/output-lost-at-commit.md) stand as limits. Each file has the reason.

## Changed tests

| test | verdict |
|---|---|
| `transfers_through_failovers` | Weaker: undone sections counted towards the 100 between faults. Now only commits do, as before. |
| `output_in_doubt_waits_for_the_outcome` | As strict. It adds an outage, a file and local memory. |
| `in_trouble` | As strict: one case was added, and none changed. |
| `calls/plain.cpp` | As strict. It still demands that only the caller stops. |
| `nesting.cpp` | Weaker in two places, both repaired: nothing checked that the space's `Book` was untouched, and no case threw after the log had been swept, which `throws.cpp` now does. The other deleted cases tested the tracking of moves. |
| `an_inner_exception_is_no_reason_to_refuse_what_is_over` | It stands for `inner-throw-refused`, whose inner section wrote before it threw, which is now `Invalid` by design. After an empty pop it did not check that the outer section's change commits. Now it does. |
| `block-in-run`, `run-in-body-cpp`, `py-misreads-numbers`, `py-update-drops-bits`, `record-spoils-union` | As strict, by reading: only `load` and `store` replace `*` and `->`. |
| `call-many-blocks` | As strict. Its call was seen to reach the executor, and to go back to its caller. |
| `exit-under-call` | As strict, by reading: a shared procedure still runs the other program's calls. |

`an_exception_arrives_intact_and_leaks_nothing` failed once here. It measured the C library's cache of free blocks too, which fills at random: a stretch grew by up to 7 KiB, also without the new case, and most grew by nothing with the cache off.
It now fills that cache before each reading, with the same limit. Most stretches then grew by 0 bytes in each of eight runs, and a planted leak of one byte a round failed three runs of three.
