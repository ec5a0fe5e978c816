# little-memory-after-full: a node with 256 MiB exits in chaos's `long-doubt`, after the space was filled and freed (open)

**How it shows.** `long-doubt` starts each node again with a limit of 256 MiB on its data segment. A few seconds later one of them exits: "with the data in its directory it needs up to 398 MiB, and the system has refused it more".
Chaos then stops, and makes no final read. In two runs other sections ran out of time too, while two more nodes were paused. No answer was wrong.

It showed at `0613cb58` in two plain runs of two, and in one run of `holdfast chaos --seed 1770161 --faults full-memory,crowded-disks,long-doubt`, which takes three minutes. The three nodes named 398, 321 and 208 MiB.
`--faults long-doubt` alone passed, in one run. So did one run with those three faults among others at `9e93b870`, so a later fix may have brought it.

**Found by.** A plain run of `holdfast chaos`, once [large frees](bug-many-frees.md) no longer stopped it before that fault.

**Cause.** Not traced. The two faults before it fill about 400 and 500 MiB and free them, so the node's directory may still hold those pages, or its start may leave memory that counts against the limit.
It is not known whether the node is at fault, or the limit is too small for such a directory.

**Test.** None in `make test` yet. The command above shows it.
