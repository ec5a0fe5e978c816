# Bugs found in storage

**A full disk and a restart looked like a lost segment.** The log wrote the frame that ends a segment before it knew that it
had a next one. If the disk was full and the node then restarted, the promised segment was missing, and every group was
reported damaged. Found on the ninth case of the property test that kills nodes on small disks. The frame is now written only
when a spare is ready.

**A recycled segment could bring old frames back to life.** The `disk_damage` fuzzer renamed segments; the node started, and
its next start did not find the new base whole. The likely path: a file with frames for a later number was recycled to that very
number. Files from an earlier life are now deleted rather than recycled, which ends that failure.

**Two clusters picked the same port.** The test of a hanging disk failed before its fault, since a node could not listen. Local
clusters took ports that were free at that moment, and one that started late or restarted could find them taken by another.
With 17 clusters at once that is not rare. Ports are now reserved for the life of the process that picked them (`admin/src/local.rs`).

**Three nodes on one small disk filled it.** Found on real machines; see [shared-disks](../decisions/shared-disks.md).

**Five tests of the transport needed root.** They drop packets with a socket filter, which recent kernels allow on TCP only with
`CAP_NET_ADMIN`. Found by running `make test` as an ordinary user on a fresh Debian. Without that right they now run themselves again in a
user and network namespace of their own.
With that, all 360 tests passed for an ordinary user on two busy cores, in 16 minutes with the dependencies already built. The first run, from nothing, took 21.

**A bad block ahead of the log went unnoticed.** Wide seed 156138 made the first block of a spare segment unreadable. A start that finds no mark must read all that lies
behind the last frame, so it could not tell where the log ended, and the disk counted as an old one. The scrubber had read only what was written. It now reads the spares and the
rest of the head too. Writing over the block from the keeper's thread would race with the log, so a bad spare is removed, or passed through at once if it is the next.
