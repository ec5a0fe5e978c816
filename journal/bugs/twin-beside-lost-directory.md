---
status: fixed
---
# twin-beside-lost-directory: a twin went unnoticed though a marker could have known of its successor

**How it showed.** As [twin-in-a-pair](twin-in-a-pair.md) and [twin-beside-old-disks](twin-beside-old-disks.md), where only the other node's directory was emptied or put back, and its machine was the same. Also where the member that was behind had heard of the successor from the view, and then restarted.

**Found by.** The project's earlier records, which the review of `b30b8ef7` listed as rows L2 and L3.

**Cause.** Only the root's log recorded that the successor had started.

**Fix.** Each member of the root keeps in its marker the version of the view that last registered a member. If any member has kept running, the root is `LOST` unless its best log leads that far. It goes on when the successor is back in reach.
If all have restarted the rule does not apply, so directories that are all put back on purpose still start. The model has no markers, so it does not have this rule, which only ever refuses.
It had two bugs of its own: [twin-wipes-marker](twin-wipes-marker.md) and [lost-after-put-back](lost-after-put-back.md).

**Test.** In `absentees::`: `a_marker_that_has_outlasted_its_directory_exposes_a_twin`, `a_member_that_has_heard_of_the_successor_only_from_the_view_exposes_a_twin`, and `directories_that_are_all_put_back_on_purpose_go_on`.

**Cost.** One more field in the note (disk format 19; a note of 18 is still read) and in accounts. Each member writes its marker when any member restarts, on a thread of its own. A machine that dies before that write knows no more than it did.
A member that was away while all other directories were put back can hold up a later recovery election, until all members have restarted.
