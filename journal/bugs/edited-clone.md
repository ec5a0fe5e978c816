---
status: fixed
---
# edited-clone: copies under edited addresses put the real nodes out

**How it showed.** The directories and the cluster file were copied to other machines for a test, and the file's addresses edited. The copies dialled the real cluster, whose nodes exited as replaced. Once a program read half of a section.

**Found by.** The review of `b30b8ef7`, as the case `edited-clone`.

**Cause.** The file's id sealed only how many nodes there are, and the first placement. The root's view remembers the addresses and has the last word, so the copies went to the real nodes, with the real secret.

**Fix.** The id seals each first node's address and domain, and a checksum in the file seals the added nodes. Whoever loads an edited file refuses it. Copies under the unedited file are refused too, [for their address](started-elsewhere.md).

**Test.** `a_file_with_an_edited_address_is_refused`, in `crates/io/transport/src/tests/cluster_file.rs`.

**Cost.** Cluster file version 3. An older file is refused, with a message that says to carry the data over by a backup. A machine that gets a new address takes `holdfast replace`, unless the file has its name.
