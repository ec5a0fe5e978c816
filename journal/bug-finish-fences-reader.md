# finish-fences-reader: `upgrade --finish` fences a program that has a read-only key

**Open. Found by** a model reading the fix of [reader-speaks-for-another](bug-reader-speaks-for-another.md), which made it.

**How it shows.** A program with a read-only key attaches to nodes of 0.2.0. After `upgrade --finish` it loses its epoch, once. It rejoins by itself, and short reads go on. A long snapshot or a backup across that moment has not been tried.

**Cause,** by reading. From level 2 on, a reader's beat counts only if its link's name has the same key's bits as the name of the epoch's holder. A name that 0.2.0 gave has no such bits.

**No fix was tried yet.** Epochs that began before level 2 would have to be spared the check. Without the check, any read-only key could have other readers fenced at will, which is worse.

**Test.** The case `finish-fences-reader`, expected to fail.
