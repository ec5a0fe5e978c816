# A node touches only the directory that it has locked

**The problem.** After a power loss three nodes start before their volumes are mounted, and rightly wait. Then the volumes are mounted. Within about two seconds each node has overwritten the real
end record with that of its empty log, and after a restart the cluster is lost, although every disk was intact. That was shown on real processes, with bind mounts.

The lock was on a descriptor, but every open, rename and removal went by the path. The scrubber read the real end record, found that it was not what this node had written, and had it healed.

## Options
| option | result |
|---|---|
| Check the path before each write | Not built. The mount can come between the check and the write. |
| Open, rename and remove through the descriptor | Keeps the log. But the note and the `room` file still went by the path, and the node ran on under the mount, empty, until somebody restarted it. |
| That for every file and listing, and a restart when the path leads elsewhere | Chosen. The cluster comes back with no operator. |

`DirHandle` is the one way in, for storage, the note, the neighbours' notes and a salvage's reading of the original.

- The note is needed before the lock, to check the node's number and address before a directory is made. So it is read again through the handle, and the start begins again if it differs.
- The keeper compares the path with the handle, since the protocol's thread must not wait for a file system. That is one `stat` each time that it runs, and nothing on a commit's path.
- A path that leads nowhere causes a restart only if [a folder above it was replaced](../bugs/former-directories.md). Otherwise it would make an empty directory in place of one that is whole.
- Markers are still written by their paths. They are outside the directory on purpose, and are never locked.
