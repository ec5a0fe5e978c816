---
status: fixed
---
# mpi-takes-addresses: plain pointers fail under Open MPI's defaults (fixed)

**Found by.** A model trying 0.3.0 with Open MPI 5.

**How it showed.** `plain::use` after `MPI_Init` threw, and blamed `ulimit -v`. In the other order the job aborted.

**Cause.** The runtime reserved 16 TiB of addresses whatever the space's size, and took each of them for the space's. `mpirun` has every rank map a segment near 0x2b0000000000, which is 11 TiB into them.

**Fix.** Only the space's own addresses are reserved, and any other is local. Reserving sooner would be no cure, since MPI needs that very address.

**Cost.** An access within those 16 TiB loads the reservation's length, and a container in the space makes a call for it; neither was timed. A wild pointer beyond the space's end now faults, as any other does, where a section refused it.

**Test.** `plain::exceptions::a_lock_throws_with_its_place_and_mpi_may_map_memory_beside_the_space`, with a mapping that stands for MPI's.
