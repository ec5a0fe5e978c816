---
status: fixed
---
# chaos-picks-in-mid-move: chaos panicked at its last fault

**How it showed.** `holdfast chaos --seed 1880152` panicked as `death-in-restart` began, with "there is something to pick", and so checked nothing.

**Found by.** A plain run of `holdfast chaos`.

**Cause.** The test was wrong. That fault needs the one node of six that has no replica of the root. The fault before had ended while the root was moving a replica back, which is healthy, and for those 0.4 s every node had one.

**Fix.** The fault first waits until some node has none. What it then does and demands is unchanged.

**Test.** Chaos itself. It is a race, so no run is sure to meet it. There is no cost.
