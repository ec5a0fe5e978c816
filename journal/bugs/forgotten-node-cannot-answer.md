---
status: fixed
---
# forgotten-node-cannot-answer: with cells, a node that missed the replacement of all others could not answer the root

**Found by** running the staged tests under other seeds. With `HOLDFAST_SIM_RESEED=2`, `a_node_that_holds_nothing_and_knows_only_nodes_that_have_left_is_called_by_the_root` failed.

**How it shows.** A node that holds no replica is down while all the nodes that it knows are replaced. When it returns, it never learns the view. No data is at risk.

**Cause.** The root's leader calls silent nodes once a second, and with cells that call goes through gateways. The node sent its reports straight to the leader, for which it had neither an address nor a connection.
The test had passed only when the leader was the node's neighbour, and so had dialled it.

**Fix.** A router answers a node that it has yet to hear of by the way that its last envelope came.

**Tried first.** Sending such envelopes by any link that is up left 19 of 31 seeds failing: the gateway that brings the call answers too seldom for its link to count as up.

**Test.** `orders::such_a_node_answers_a_root_that_is_not_its_neighbour` cuts the link from the leader to the node. It failed under all of 13 seeds before the fix, and passed under all of 25 after it.
