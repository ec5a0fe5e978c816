---
status: fixed
---
# A node stayed beneath a volume that was mounted late

`mount-ignored-beside-dead` and `relative-dir-misses-mount`.

**Found by** a model testing the operator's tools, on real processes.

| how it showed | cause | fix |
|---|---|---|
| With one machine of five dead, another node never followed its mount, and the homes that they shared stayed down. Release 0.2.0 followed it. | A node stays while a peer catches up. It judged that by the entries that *all* members hold, which a dead one freezes. | It stays only for a peer that is heard, has room, and has not said that it has caught up. |
| After `cd /data` and `--dir node`, a mount on /data was missed, and all data stayed beneath it. | A relative path begins at the working directory, which the mount had hidden. | The node watches the whole path, and opens it from the top once the working directory is hidden. |

Rerunning `mounts-split-the-groups` then showed a race. Two nodes had covered for one newcomer, and were free together. The second left 150 ms after the first, which only the root had admitted by then.
So a node now covers from the moment when the view registers a peer's new process, and those that have covered leave half a second apart.

**Cost.** After a long refill, a node follows its mount up to 2.5 s later.

**Tests.** `refills::a_node_covers_only_for_a_peer_that_is_being_refilled`, and the case `relative-dir-misses-mount`.
