# A second round of reviews

Each area was read in order to break it. Every fault below was staged in a test before it was fixed.

## Identity, membership and `force`
The tests are in `crates/sim/tests/suite/identity.rs`.

| what | why it was missed | fix |
|---|---|---|
| **A force that failed undid all that its home did afterwards.** The survivor obeyed and fell silent before the root heard. The other two came back and went on. Whenever the survivor returned, its later generation voided them. | The tests forced either a lost home, which cannot go on, or a led one, whose survivor disobeys. | A leader that sees an order against it commits an entry, and the root then withdraws the order. A probe voids nobody, and an account does only if a view as new shows no such order. |
| **Two woken twins recovered with a third replica whose log admitted their successors,** and a write was lost. | The model refuses a voter by the candidate's log. The code looked only at views, and no test had two twins. | `Members` has the version of the view under which it was logged, and the winner waits for one as new. |
| **One old disk made a second root, where the root had grown onto nodes that were once removed.** The lone voter did not ask those, and took the highest numbers for the newest nodes. | Every test grew a cluster by new nodes. | The note says which nodes are removed. Only a node that has never run is not waited for. |
| **So it did with the last voter to leave,** which had noted the order to grow but not its own demotion. The model found this one. | No test grew a root while it was shrinking. | A lone root grows only when the others have noted its present members. |
| A lone root never got a leader, if a former member restarted between its vote and the answer. It was in the term already, and only members' terms could spoil a campaign. | It takes a former member, which keeps a term, and a restart within one round trip. | The terms of all who must vote count. |
| `force --root` left a home that had just been forced with one replica for good. | `salvage` was thought of only for a member too many. | It fills up from the nodes that were wanted. |

For the first we tried nothing simpler, since each simpler rule loses data on paper. Withdrawing at any report of a leader drops the survivor on the word of
one that may have lost its majority. Voiding the old replicas at the order drops them for a survivor that may never obey.

Left as it is: a forced *root* that falls silent before anybody hears of it takes over whenever it returns. Nobody stands above the root to withdraw that order.
