# Refusing overruns, with no red zones and no new conflicts

**The problem.** A model that played a new user wrote `mine[2]` into a block of two, and so into its neighbour, and then wrote to a freed block. Both committed, and AddressSanitizer saw nothing.
A check that is on by default must also leave every correct program working.

Only the chosen design was built. The others were weighed on paper.

| question | rejected | chosen |
|---|---|---|
| How to see a write into the next live block | Red zones, or a trailer with the exact length. They change lengths that programs can list, the space's capacity, and which objects share a line. | The pointer that was indexed. `Ptr::operator[]` has it, and so have both passes at `-O0`. The optimiser may derive an address from another block's pointer. |
| How to read the heap's books | In the try: a line of entries covers 512 bytes, so a writer would conflict with its neighbours' allocations. In a second section: it would show in the program's counts. | One peek before the commit. Only what looks wrong is read in earnest, so an old peek cannot refuse a correct write. |
| What a write to no block means | Always an error. That was the first plan, until a search showed how many of our own programs write at `HF_SPACE_BASE` with no allocation. | An error only in a run of 64 KiB that has a live block, or in which the process has met one. |
| How to know another process's freed block | Poison. A free would then need memory at a home that is full. | Not known, once its whole run is empty. |

**A wrong guess.** We took a peek to see every free whose commit had returned, and a test that writes at once after a free passed 100 times. A later run of it failed: a home can hear of the decision after the
program does. So a process now remembers what it has freed, and reads those entries in earnest. Another process's free can still be missed for that moment.

**The tests.** The workspace sets `HOLDFAST_CHECK=0`, so that tests which count round trips measure what production runs. The C and C++ programs are run without that setting. So all that are built
with no optimisation run checked, and show that correct programs pass.
