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
load average of 37 on 32 cores. The build had no LTO. [numpy.csv](../../bench/results/numpy.csv) has the runs.

| array | first read, GB/s | second read |
|---|---|---|
| 16 MiB | 0.08 to 0.67, median 0.50 | 2.6 to 4.7 |
| 256 MiB | 0.27 to 0.50, median 0.49 | 0.49 to 0.73 |
| 1 GiB | 0.28 to 0.69, median 0.45 | 0.47 to 0.80 |

The target of 1 GB/s is met from the cache, and missed from the nodes. The solver's 128 MiB of shipments came at 0.28 GB/s, and again within the same snapshot at 4.2.
NumPy itself copied 256 MiB into a new array at 6.8 and 7.0 GB/s, but at 0.30 the first time, so touching new memory may explain the slowest runs.

The library reads straight into the new array, so the binding adds no copy. Nothing was tuned. `Try::read` fetches 4 MiB, waits for all of it, copies
it, and only then asks for more. Keeping a second fetch in flight is the first thing to try.

## On a quiet machine
`bench/porting numpy` on 32 quiet cores, in turn, nine reads of each size. Cells give GB/s: the median and the range.

| first read | a long read fills the cache | **only a repeated one does, and a thread clears the array's pages ahead** |
|---|---|---|
| 16 MiB | 0.60 (0.15 to 0.70) | 0.84 (0.68 to 1.57) |
| 256 MiB | 0.73 (0.21 to 0.97) | 1.17 (1.10 to 1.42) |
| 1 GiB | 1.02 (0.27 to 1.33) | 1.54 (1.15 to 1.88) |

The price is the second read, which now fills the cache: 0.59 to 0.95 GB/s at 256 MiB, where it had 2.8 to 3.4. The third has 2.0 to 2.9, so the clearing thread seems to cost a tenth when all is cached.
We chose for the script that attaches, reads once and ends, and which now also needs half the memory. A snapshot or a recent section caches at once.

Each change by itself was timed only on four busy cores, with 256 MiB:

| | GB/s | the reader's CPU, s a GB |
|---|---|---|
| filling the cache | 0.4 to 0.8 | 1.4 to 2.7 |
| [filling it from a thread for each MiB](../trials/threads-for-long-reads.patch) | 0.2 to 0.6 | 2.9 to 7.1 |
| not filling it | 0.6 to 1.0 | 1.0 to 1.5 |
| and clearing ahead | 0.4 to 1.4 | 0.8 to 2.3 |

The threads were a wrong guess there: they doubled the CPU that a read takes. They were not tried on idle cores.
