# Python

## The problem
Nobody could look at a running solver's data without writing Rust or C++. `ctypes` reached only raw bytes. Once roots kept their
[layouts](layouts.md), a Python program could have types with no declarations.

Rust's compiler keeps a section inside its body. Python has no such means: a body can put any object into a global list. If the try then loses, that
object names memory whose allocation was undone, and which may by now be somebody else's.

## Decisions
These were weighed by argument. Only the chosen ones were built.

| question | chosen | rejected |
|---|---|---|
| How is an old try refused? | Each try is a native object that owns the section, and hands it to the next. An old one has nothing to work on. | One section with a counter of tries. Every method would have to remember the check. |
| What is a pointer? | The object that it leads to, tied to its try. Storing one of another try raises. | A bare address, as in Rust. A lost try's allocation could then be stored by the retry. |
| What is a struct? | A view: each use of a field reads or writes. The values of maps and queues have no address, so they are copies that refuse changes. | Copies that can be changed. `table[key].count += 1` would silently do nothing. |
| Which half knows types? | Python. The native half moves bytes, and asks the library to check, compare and spell layouts. A field's read costs 2.9 us. | Decoding in Rust. It would be quicker for each field, but bulk data goes through NumPy anyway. |
| How does Ctrl-C get in? | The binding polls the library's futures, and looks for signals every 50 ms. An interrupted step drops the whole section. | The blocking `Section`, which sleeps for the whole timeout. Failing only the try, after which `finish` could retry and so swallow the signal. |
| A writing section within another? | Refused. It would commit once for each try of the outer one, and could wait for its claims. | |
| Where is the crate? | In the workspace, so that it shares the lock file and the lints. It has no Rust tests and uses the stable ABI, so nothing links libpython. | A workspace of its own, whose lock file would drift. |

NumPy's casts wrap integers, truncate floats and assign records by position. So an array is cast whole only where that gives what storing each value
would, and otherwise goes value by value, with the usual errors.

We first took a `holdfast::vector` for three pointers. Its allocator has a state, and lies before them.

## NumPy's reads
`bindings/python/bench/numpy_reads.py`, five times each, with every element checked. Three nodes and the reader shared four cores of a machine with a
load average of 37 on 32 cores. The build had no LTO. [numpy.csv](../bench/results/numpy.csv) has the runs.

| array | first read, GB/s | second read |
|---|---|---|
| 16 MiB | 0.08 to 0.67, median 0.50 | 2.6 to 4.7 |
| 256 MiB | 0.27 to 0.50, median 0.49 | 0.49 to 0.73 |
| 1 GiB | 0.28 to 0.69, median 0.45 | 0.47 to 0.80 |

The target of 1 GB/s is met from the cache, and missed from the nodes. The solver's 128 MiB of shipments came at 0.28 GB/s, and again within the same snapshot at 4.2.
NumPy itself copied 256 MiB into a new array at 6.8 and 7.0 GB/s, but at 0.30 the first time, so touching new memory may explain the slowest runs.

The library reads straight into the new array, so the binding adds no copy. Nothing was tuned. `Try::read` fetches 4 MiB, waits for all of it, copies
it, and only then asks for more. Keeping a second fetch in flight is the first thing to try.
