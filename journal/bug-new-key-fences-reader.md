# new-key-fences-reader: a program is fenced once when its read-only key is changed (open)

**Found by** the model that fixed [reader-speaks-for-another](bug-reader-speaks-for-another.md). It is that fix's cost.

**How it shows.** `--fence-ms` after the change the program loses its epoch, and with it its open sections and snapshots. It rejoins by itself.

**Cause.** A reader's beat counts only under the key with which it joined. Nothing tells a node that the new key's holder is the same process.

**Why it is open.** It takes a secret for each epoch, in the join, the beat and the root's state. That was not built. Without the check, any read-only key could have other readers fenced at will, which is worse.

**Test.** The case `new-key-fences-reader`, expected to fail.
