# Opening level 4, and no longer speaking level 2

**The problem.** Several fixes need new messages and stored records, and level 3 is released. A release speaks two levels, so level 2 had to go. It also had two wrong answers that its frozen messages
could not mend: [two pasts after going back](../bugs/go-back-at-level-2.md), and [handles without serials](../bugs/run-keeps-stale-handles.md) in a folder whose upgrade nobody had finished.

**What went.** Level 2's messages are a subset of level 3's, so no type went. These did:

- Seventeen checks that held a feature back for 0.3.0, in the core and in the commands.
- The library's choice of era. Every new block is of the new era, every new collection has a serial, and every backup has format 5. So the errors for a backup during `--finish`, and for a restore below level 3, went too.
- The coordinator's watch for broken links, which stood in for timelines.
- The counts that `holdfast conflicts` took from the homes.

**What stays, and why.**

| | |
|---|---|
| The checks of the level in `View::apply` and `admits` | Replicas of 0.4.0 compute them too, and old logs are replayed through them. |
| The homes' busiest lines in their status | The field is part of level 3. |
| `Config::draws_timelines` | Three tests of the simulator ran at level 2 in order to have no timeline, since that hides the other defences against old messages. The switch keeps them as strict. |
| A program's refusal of a node that has gone back | It was for level 2 alone, and now holds for any level below one that the program has seen written. It would otherwise write at level 4 into a cluster that may still go back to 0.4.0. |

**Not chosen.** Waiting with each feature of level 3 until the root has raised an old cluster. Nobody who could not read them can link to a node of this release, so there is nobody to wait for.
The way back from that first start is the backup, as it was from level 1.

**Tests that had to be staged anew.** Those on handles without serials made them in a cluster at level 2. They now restore a backup that release 0.3.0 wrote, with 54 such collections and five stale handles.
The cases that upgraded a live 0.3.0 now upgrade 0.4.0, and `live-level-2-is-refused` shows the refusal. The simulator's tests that ran at both levels lost their half at level 2, where nothing expired.
