---
status: fixed
---
# captures-split-executors: a Rust procedure that captures a `Vec` gets an executor in each process

**Fixed** by a new way to define a procedure. Nothing was lost or wrong.

**How it shows.** Three nodes, no fault, and 100 copies of one program with the same arguments. Each of their threads makes a call on one counter, and sleeps for 100 ms. The load was 60 to 110 on 32 cores.

| the closure captures a `Ptr<u64>` and | threads each | calls in 10 s | slowest |
|---|---|---|---|
| a `u64` | 3 | 27,000 | 0.2 s |
| `vec![step]` | 3 | 1,000 to 1,700 | 2.5 to 4.3 s, in three runs |
| a `u64` | 10 | 59,000 and 82,000 | 0.6 s |
| `vec![step]` | 10 | 4,700; 711 on a busier machine, where 590 more ran out of time | 4.0 s; 10.6 s |
| a `u32`, and so 4 bytes of padding | 10 | 1,191 in one build, on a busier machine; 81,000 in the next | 10.6 s; 0.4 s |

With 20 programs, or 50 with 20 threads, the slowest took 1.0 s. Whether padding differs is up to the compiler. Nothing tells the user that it has happened.

**Found by.** A model that tested the fixes, on real processes.

**Cause.** A procedure's id covers the raw bytes of its closure. Heap addresses and padding differ between processes, so each has a procedure of its own, and an executor for it. A hundred executors then pass the line round.
Captured values that really differ do the same.

**Options.** The library cannot tell which of a closure's bytes are pointers or padding.

| option | |
|---|---|
| Count only the declared state. | A capture that the program forgot to declare would bring back [procedure-reads-globals](procedure-reads-globals.md), a wrong answer. |
| Leave out the words that look like addresses. | The same, for what those lead to. |
| The procedure owns the state, and the body captures nothing. | Chosen. |

**Fix.** `define_with(name, state, body)` hashes the state by value, keeps it, and lends it to each run. A body that captures anything does not compile, so there is no capture to run another's call with.
`define_shared` still counts the bytes of captures, so a closure that captures a `Vec` there still has an executor in each process.

**Test.** `closures_that_capture_equal_vectors_share_an_executor` compares the ids that attachments give to equal and to different vectors.
