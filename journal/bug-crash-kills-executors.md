# crash-kills-executors: a crashing call can kill more than two executors

**Open.** It was thought through, and no fix was written.

**How it shows.** A procedure crashes each process that runs it. It should kill two executors at most. If its witness fails over meanwhile, it can kill two more.

**Cause.** The witness's leader counts a call's lost executors in its memory.

**Why it is open.** A caller could carry the count, but learns it only at its next poll, so a leader that dies sooner still takes it along. To be sure of two, either each handing out is logged first, which gives every call a further flush, or a new leader declines all calls that
were sent to the old one. Those would then fight over their busy line as plain sections, at every failover.

**Test.** `so_is_one_whose_witness_failed_over_between_the_two`, in the simulator, which is expected to fail.
