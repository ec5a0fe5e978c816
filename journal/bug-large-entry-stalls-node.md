# large-entry-stalls-node: a leader takes in a large try in one round (open)

**How it shows.** A try of 16 MiB over 262,144 pages of one home still gave its leader one round of 0.4 to 1.1 s, and cost elections. That was at a load of 120 to 165 on 32 cores. It has not been timed on a quiet machine.

**Cause.** The try's share is one message and one log entry, of 19 MB here. In one round the leader decodes, validates, encodes and seals it, and copies it for each follower. In a profile, validating and locking took about 60 ms. The rest was copying, mostly the kernel's clearing of fresh memory.

**What was tried.** [Enacting in steps, and a list for the locks](bug-wide-try-stalls-node.md), removed the stalls that grow with a try's pages. This one grows with its bytes. A cure would log the yes in parts, and vote after the last. That needs a prepared try that is not whole yet, which a successor drops and no inquiry takes for a yes. It changes how a vote is made, and was not built.
A lower limit on a try would break the promise of 16 MiB.

**Test.** `wide::no_round_sends_a_large_try_whole`. It is expected to fail. The simulator counts no processor time, so it looks at the entry's size.
