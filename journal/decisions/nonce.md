# The nonce's pass over every byte

A record's nonce is a keyed hash of its text, so that [copies](copies.md) of a process share none. That hash is GMAC, and `ring` hashes associated data a block at a time.
It cost 18 µs of a section's 416, and 16% of the CPU with `--whole-pages`.

Microseconds to seal and open one record, the best of 30 batches on one EPYC core with AVX-512:

| | 200 B | 2 KiB | 16 KiB |
|---|---|---|---|
| `ring`, as it was | 0.55 | 2.27 | 16.4 |
| **`ring`, taking the tag of a copy that it encrypts and we discard** | 0.47 | 1.17 | 7.6 |
| aws-lc, with GMAC | 0.56 | 1.01 | 3.9 |
| aws-lc's AES-GCM-SIV, with no construction of ours | 0.53 | 1.57 | 10.6 |

**We took aws-lc first** (`1be6c9ab`). On BOX a section's CPU went from 508, 409, 404 µs to 485, 399, 391, and the rate from 27.4, 38.4, 39.3 thousand to 29.4, 39.8, 39.4.

**That rested on one processor.** BOX's EPYC has no AVX-512. There aws-lc falls back to 128-bit AES, while `ring` has a 256-bit routine. The cipher took 12 µs of the loops' time with aws-lc, and 8 with `ring` and the discarded copy.
Whole runs showed no difference: 46.1, 45.6, 47.1 with aws-lc, and 46.4, 45.3, 46.8 without. So the second library went, with its two minutes of CPU in a first build.
It could not have replaced `ring` anyway: its first random number took 42 ms, and its generator lives in the process, where a snapshot copies it.

SIV was not run on BOX. By the table it would add 3 µs to a section's 14 KB, and about 40 µs with whole pages, and it needs that library. The wire is unchanged.
