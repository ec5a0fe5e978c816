# The nonce's pass over every byte

A record's nonce is a keyed hash of its text, so that [copies](copies.md) of a process share none. That hash is GMAC, and `ring` hashes associated data a block at a time.
It cost 18 µs of a section's 416, and 16% of the CPU with `--whole-pages`.

Microseconds to seal and open one record, the best of 30 batches on one EPYC core:

| | 200 B | 2 KiB | 16 KiB |
|---|---|---|---|
| `ring`, as it was | 0.55 | 2.27 | 16.4 |
| `ring`, taking the tag of a sealed scratch copy | 0.47 | 1.17 | 7.6 |
| **aws-lc, the same construction** | 0.56 | 1.01 | 3.9 |
| aws-lc's AES-GCM-SIV, with no construction of ours | 0.53 | 1.57 | 10.6 |

A section puts about 14 KB on the wire, nearly all of it through the nodes' loops. So SIV would add 6 µs to a budget of 70 for those, and about 80 µs with whole pages.
That is reckoned from the table, and was not run. We would have taken the standard for under 5%, and kept our construction.

aws-lc does only the records. Its first random number took 42 ms, which every program and command would pay, and its generator lives in the process, where a snapshot copies it.
The price is a second library, and up to two minutes of CPU in a first build. The wire is unchanged, and the test's independent peer still uses `ring`.
