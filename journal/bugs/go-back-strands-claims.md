---
status: open
kind: crashes
summary: After all nodes go back to snapshots, a job or a lock that a program held then stays held for as long as that program stays attached.
workaround: Restart the programs when you go back.
tests: [`go-back-strands-claims`](../../testing/cases/cases/go-back-strands-claims.py)
---
# go-back-strands-claims: a claim of the lost past has a live holder (open)

**Found by.** A model, in its check of the library and its client at release 0.4.0.

**How it shows.** After all nodes go back to snapshots, a job or a lock that a program held then stays held for as long as that program stays attached.

**Cause.** A claim lapses only with its epoch, and the program keeps its epoch in the new timeline.

**Why it is open.** Four ways were weighed, and none was built.

| option | verdict |
|---|---|
| A program takes a new epoch if the new timeline's stamps are below those that it has seen | Stamps are counts, and both pasts begin at the same ceiling. So a quiet past is soon overtaken, and the sign would be missed at random. |
| Claims lapse with the timeline | Every restart of the root's majority would then end all locks and break all barriers, which they outlast today. |
| A program keeps the tokens that it holds, and after a new timeline takes back its others | It cannot know of a job that another program, or an executor, has completed for it. |
| The view names the ceiling from which its timeline began, and a program that has seen a later stamp takes a new epoch | The one to try. It is exact for snapshots of stopped nodes, and changes the view, so it needs a level and the model of timelines. |
