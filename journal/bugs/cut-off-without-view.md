---
status: fixed
---
# cut-off-without-view: a command that had seen no view undid a later one

**How it showed.** `remove` reached only one node, which had restarted behind the cut. Others removed a node and added it again. The cut healed within 20 s, and the first command removed it. No data was lost.

**Found by.** A model that tested the fix for [cut-off-before-order](cut-off-before-order.md), on real processes.

**Cause.** That node had no view, so the command had no last order to compare with. It acted as one that began when the cut healed.

**Fix.** The first look counts, however little it shows. By itself that would refuse most commands after a power loss, when no view shows the last order until the root has a leader.
So each replica of the root also reports the orders in its log, applied or not (`NodeStatus::logged_tickets`). A command goes on only if the last order is one that its first look showed, in a view or in a log, or if there has never been one.

**Test.** Among the tests of the commands: `a_command_that_began_without_a_view_undoes_no_later_one`, and `an_order_from_before_a_power_loss_overtakes_no_command` for the logs. Each fails without its half of the fix.

**Cost.** One more field in a node's status (wire version 38). A command whose first look reaches no node that has the last order refuses, and has to be run again. It cannot tell that order from one that was given behind a cut, and its message now claims no more than that.

**A gap in that fix.** A tester delayed one node's answer by 0.7 s. The first look waited for it, and it told of a `restart --cancel` that had come meanwhile, which so passed for earlier. The `restart` went on.
Now only the first majority of the root's caught-up voters to answer counts, since it has every earlier order. `an_answer_that_comes_after_a_majority_of_the_root_shows_no_earlier_order` tests that.

**Where a command begins.** When a majority of the root has answered it, or else when its first look ends, a second after it asked. One that is paused before, or hears nobody for up to [3 s](stall-passes-for-no-cluster.md), acts as one that was started that much later.
