---
status: fixed
---
# second-rotate-keeps-secret, rival-rotation-locks-out, metrics-block-rotation (fixed)

**Found by** models testing the operator's tools.

| how it showed | cause | fix |
|---|---|---|
| After an unfinished rotation, `rotate` said that it had drawn a secret. A file that had leaked in between went on working. | It did nothing during a rotation, and printed the same words. | It refuses, and names the steps. |
| With a second copy of the operator's file, `rotate --finish` retired the only secret that the file shared with the nodes. | Any key but the old one counted as renewed, also one from the other copy's rotation. | Only keys of this file's newest secret count. All others are retired. The nodes are asked twice, since a first answer can be from before a node has read its file. |
| `stale-finish-retires-newer`, which a model reading that fix found: a copy from the middle of a finished rotation retired the next one's secret. | The fix took every other secret for an older one. | A later secret can exist only once the file's old one is retired, so `--finish` then refuses. |
| `rotate --finish` refused for as long as nobody scraped a node's metrics. | The metrics' link was served only during a scrape, so it kept its old key. | It is served every 0.1 s. |

**Cost.** `--finish` takes a quarter of a second longer.

**Tests.** `keys::rotating::` has the first three, and the case `metrics-block-rotation` the last.
