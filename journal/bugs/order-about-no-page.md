---
status: fixed
---
# An executor's order about a page that cannot exist crashed a leader

**How it showed.** In the simulator an order to keep lines of the last page number made the home's leader panic.

**Found by.** The review of `b30b8ef7`, in the simulator.

**Cause.** Orders to fetch and to explore were checked. Those to keep, share and release were not.

**Fix.** They are dropped if their lines are invalid.

**Test.** `an_executors_order_about_a_page_that_cannot_exist_crashes_no_leader`.

**Cost.** None.
