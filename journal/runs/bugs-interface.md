# Bugs found through the C and C++ interfaces

**A retry lost to its own last try.** A C++ test counted three tries where it had arranged for two, every time. The first try
was refused by one home and had its yes queued at another, which kept the locks until that yes had been flushed and applied,
although it had been told of the abort. The retry arrived sooner. A leader now unlocks an aborted try at once: the decision is
in its log ahead of any later yes.

**Peeks queued like reads.** The heap's hints read counts that every allocation adds to, and a read of the newest bytes waits
for prepared adds and then takes a turn on the line. Found by reading the home's code while looking for why large allocations
were slow. `When::Peek` now answers at once, and promises nothing. The figures are in [heap.md](../decisions/heap.md).

Four faults of GCC's are in [plain-pointers.md](../decisions/plain-pointers.md).

## A healthy home was called unavailable
A C program beside a writer that slept 70 s in mid-section got `HF_UNAVAILABLE`, also from `hf_run`, with no fault at all. A read waits up to 5 s behind an older section, so
two fetches in one call used up its 10 s. That is now a conflict. With a timeout under 5 s one wait is enough, and that we left: the program cannot tell such a wait from one for
a lock that is in doubt at a lost home, where `hf_run` must not go on for ever.

That fix at first applied to `hf_wait_for_change` too, whose own short timeout then passed for a change, so a waiting pop never timed out. `a_waiting_pop_sleeps_…` hung on it. The fault runs do not wait for changes, and had all passed.
It also caught the allocator, which sets deadlines of its own, and cost it a try. Both came from guessing whose deadline it was by how near it lay; a deadline now says whose it is.

**That was not the end of it.** The last check saw it once more in 200,000 sections, and twice in older records: a first wait of 4.99 s left just over half of the timeout, so the second did not count as hurried, and overran.
Moving the threshold would have left the short timeouts. So the home, which can tell a live section's claim from a lock, now says `Queued` when a waiting read is sent again, and running out of time after
that is a conflict. It costs a message every 0.4 s of such a wait. A timeout shorter than that still ends as unavailable.
