---
status: fixed
---
# freed-marks-fill-memory: an empty space was full

**Found by.** A model, in the check of `4d75c084` at its limits. It was a lead there.

**How it showed.** After 510,000 different pages had been written and freed on nodes of 128 MiB, new pages got `HF_NO_SPACE` for up to 20 minutes, or retried for ever.

**Cause.** A freed page leaves a mark of 128 bytes, by which a try that has read it is validated. Marks went only at the steps of ten minutes.

**Fix.** Once a home's marks take an eighth of the free memory, its leader sweeps those that are over a second old and that no reader needs. It uses the command that ages epochs, with no epoch in it, so no format changes.

**Test.** `shortages::pages_that_were_freed_leave_no_marks_that_fill_the_memory`, in the simulator.

**Cost.** A writing try that spans such a sweep and has read an unwritten page loses once. The home then sweeps nothing for 20 minutes, as after any slow try, so marks can still fill it beside such tries or an old reader. A backup's next pass lists all of the home's pages.
