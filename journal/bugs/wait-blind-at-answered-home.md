---
status: fixed
---
# wait-blind-at-answered-home: a wait missed a change at a healthy home

**How it showed.** A try has read a word at each of two homes, and one of them loses its majority. The word at the other is changed, but `hf_wait_for_change` sleeps to its end, and says that nothing changed.
So did a wait of 800 ms that took up [an earlier wait's watches](short-waits-pile-up.md) after one home's failover.

**Found by.** A model that tested the nodes, on real processes.

**Cause.** A home answers a watch after a second, and then watches no longer. It was asked again only when all homes had answered.

**Fix.** The coordinator asks such a home again at its next sweep, or when the next wait begins, without regard to the others (`renew_watches`). Each watch has its own time by which it is due, so a lost one is still repeated.
A first fix began the whole round afresh once the other homes counted as out of reach. That left the wait blind until they did, and for up to a second after a mere failover, as a second tester showed. It is gone.

**Test.** In the simulator's `starved`: `a_long_wait_sees_a_change_at_one_home_while_another_is_lost`, which the first fix failed too, `a_wait_sees_a_change_since_the_last_one_whose_watch_another_home_has_lost`
and `a_home_that_has_answered_is_watched_again_whatever_becomes_of_another`. `a_long_wait_asks_each_home_once_a_second_and_repeats_a_lost_watch` guards what the fix could have broken.

**Cost.** While one home is lost, the others get their lists once a second, as they do at other times. A change that comes just after a home's answer is seen up to a sweep later, which is 15 ms.
