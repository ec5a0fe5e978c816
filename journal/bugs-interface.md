# Bugs found through the C and C++ interfaces

**A retry lost to its own last try.** A C++ test counted three tries where it had arranged for two, every time. The first try
was refused by one home and had its yes queued at another, which kept the locks until that yes had been flushed and applied,
although it had been told of the abort. The retry arrived sooner. A leader now unlocks an aborted try at once: the decision is
in its log ahead of any later yes.

**Peeks queued like reads.** The heap's hints read counts that every allocation adds to, and a read of the newest bytes waits
for prepared adds and then takes a turn on the line. Found by reading the home's code while looking for why large allocations
were slow. `When::Peek` now answers at once, and promises nothing. The figures are in [heap.md](heap.md).

Four faults of GCC's are in [plain-pointers.md](plain-pointers.md).
