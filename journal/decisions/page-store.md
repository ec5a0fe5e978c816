# The page store is a crate, and its read may be pending

**Problem.** Data must come to exceed memory: followers first, and then leaders that page in. But 21 files used `Pages` directly, and every read returned `&[u8]` at once, so none could wait for a disk. The old versions had two owners. A follower's lay in its state, a leader took them out, and each call that wrote had to be handed the right ones.

**Choice.** `crates/core/pages` has one type, `PageStore`, which owns the pages and their versions. Its operations are line times, read, apply, stream, digest and footprint. Only a read can be pending, and the crate offers no other way to the bytes of a single page.

- Line times never wait, so validation, `Confirm`, watches and a backup's listing work on cold pages.
- A pending read notes its own page fault, once for each page. So no caller can forget to ask.
- A leader parks such a read with those that wait for locks on that page, and a page-in stirs them. That needed no new queue.
- A read asks for all its cold pages together, and takes its turn in line while they are fetched.
- Guesses, such as following pointers and fetching ahead, pass cold pages over and cause no fault.
- Line times and bytes come from one `Page` handle, so a read still looks its page up once.

**Options not taken.**

| option | why not |
|---|---|
| Move `State` into the crate too | It holds prepared tries and outcomes, which a disk tier does not change. Only its page logic moved. |
| Make the page-in a `DiskOp` now | Storage has no way to read one page of a checkpoint, so it would be a stub. The node has `take_page_faults` and `handle_page_in`, which only the simulator calls. |
| Move evicted bytes to a side table | Apply, stream and digest would read through it, which tests nothing more. A cold page is only marked. |

**A wrong guess.** At first a read waited for its pages before it took its turn, so that nobody would queue behind a disk. But a read that is parked out of line loses its claim, and its section can then starve. Seed 194 of `--paging --calls` ran one section 38 times in 3 s. Of that seed's 40 variants, 23 missed the time bound, and none without paging.
With the turn taken first, one does: a single try takes 2.3 s, in cells with a period of 25 ms, and that was not traced. Those in line want the same page anyway.

**Checks.** The 980 runs of `scripts/same-runs` did not change. `testing/sim/tests/suite/paging.rs` stages parked reads, and `holdfast-sim --paging` evicts half the pages every few tens of milliseconds under the usual faults and oracle.

**Cost.** Callgrind, on four calm seeds of the simulator without link-time optimisation, counted 1,819 million instructions before and 1,822 million after this and [waits-and-rounds](waits-and-rounds.md). That and the symbol table showed three small functions that were no longer inlined, which are now marked. No real cluster was timed.

**What a tier on disk had still to do.** [cold-pages](cold-pages.md) has done it.

- `Add` and `Scatter` read the page that they write, and `Versions` copies the bytes that a write replaces. On a cold page each must become a patch.
- `digest` and `stream` read whole pages at once.
- Line times lie with a page's bytes, in an eighth as much memory. A cold page must keep them, or fall back to the page's one time.
- `replication/src/host/room.rs` still fixes a page's cost in memory, and should ask the footprint.
- A read of several pages needs them all at one moment. Eviction must spare a page that has just come in, or the read can starve.
