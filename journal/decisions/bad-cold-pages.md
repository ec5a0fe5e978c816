# An unreadable cold page is replaced in the running replica

**Problem.** Four failed reads of one page, within a millisecond, set its replica aside as a start would. That cost a whole copy and the replica's vote. It [stopped a home](../bugs/cold-rot-beside-dead-node.md) that had a dead node,
a [second page](../bugs/second-bad-page-restarts.md) restarted the node, and so did [any spell of read errors](../bugs/cold-hiccup-ends-nodes.md). A warm node notices none of these.

**Choice.** The log is whole, and the process has forgotten nothing. To the protocol the replica is a warm one whose checkpoint has rotted, so no rule of voting changes, and no message is new.
It keeps reading the page, and meanwhile fetches it as a repair does: with the peer's books, as of the peer's last entry. It applies its own log to that small state until both stand at the same entry, and takes the page.
Setting aside remains for damage that this does not mend in 10 s, if the group [can do without the replica](../bugs/wide-rot-beside-dead-node.md).

| option | why not |
|---|---|
| Set the replica aside, and keep its admission if it is mended completely | It answers as a blank replica meanwhile, so the rule would need a new proof. It would also save a whole checkpoint before it served again. |
| Take the peer's present bytes as the image, and check them by the image's checksum | That holds only for a page that has not changed since the fold. |
| Lay the patches over the peer's bytes | An add would count twice, or not at all. |
| Replace the page in a leader | The old versions go with it, and the peer may have enacted a decision early. A hand-over is quicker than a proof. |
| No bound on the pages | Each is pinned until the next fold. A file that is cut short would fill the memory. |

**Costs.** One bad page moves all of the node's homes for 20 s, and drops that replica's old versions. With one replica, a page that is bad for good now blocks its readers for 10 s before the node restarts and says so.
