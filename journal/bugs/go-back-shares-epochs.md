---
status: fixed
---
# go-back-shares-epochs: a program kept an epoch of the lost past that another now had

**Found by.** A model, in its check of the library at release 0.4.0.

**How it showed.** All nodes went back to snapshots while several programs stayed attached. One then swept another's live loads, so that those never committed, and said `Forgotten` of its fresh commits.

**Cause.** The new timeline can give out an epoch that a program had in the lost past. That program stopped acknowledging in its name, but kept it among its own epochs, by which it knows its loads, claims and tries. And it watched only its last epoch.

**The fix.** On entering a timeline it notes every former epoch that has not ended there, and disowns each once the view gives it to another.
A leap of the root's epochs with each timeline was not chosen: every skipped epoch is a log entry, and no leap is sure to be long enough.

**Test.** `a_program_disowns_each_of_its_epochs_that_the_new_timeline_gives_to_another`.

**Cost.** None.
