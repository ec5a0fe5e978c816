---
status: fixed
---
# homes-never-age: a home whose leader changed within ten minutes never forgot anything

**How it showed.** Short programs filled three small nodes with their outcomes. One node was then restarted every 90 s. Thirteen minutes later the outcomes were still not packed, and no program could attach. Nothing was lost.

**Found by.** A model that tested the nodes, on real processes.

**Cause.** A step of ageing was logged after ten minutes of one term, and each leader began the count anew. The times of earlier steps, by which the marks of freed pages are swept, were the leader's alone too.

**Fix.** The time served since the last step, the steps' times and the sweeps that a slow try has put off are part of the replicated state. A leader logs its progress after 10 s, or after an eighth of its term so far, and the next goes on from there.
A note in each replica's memory would not have done, since every node may restart within a step. Only time that a leader has served counts, so nothing is forgotten earlier than promised.

**Test.** `epochs::ended_epochs_are_packed_although_all_nodes_keep_restarting` in the simulator's suite, and `an_emptied_page_is_forgotten_on_time_however_often_the_leader_changes` in `home/leader/tests.rs`.

**Cost.** One more kind of log command, and a last field of up to 10 KB in a home's checkpoint, which one of format 18 lacks. A leader logs about 30 small entries more in its first 80 minutes, and none after that.
A failover still loses up to 10 s, or a ninth of the term.

**Shorter terms.** A home none of whose leaders lasted for 10 s still did not age. So after its first 16 terms, a leader also logs its progress at the failover time, and whenever its term has doubled since: six small entries more.
At least half of any term then counts, down to the time that it takes to notice that a leader is gone. `so_it_is_if_no_leader_lasts_for_ten_seconds` has terms of 9 s and 1 s.
