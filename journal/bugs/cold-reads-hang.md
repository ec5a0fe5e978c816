---
status: fixed
---
# cold-reads-hang: a leader whose reads hung kept its homes

**Found by** a model that tested disks, as the cases `cold-reads-hang` and `cold-disk-hangs`.

**How it showed.** While the leader's reads hung, every section on cold pages ended as `HF_UNAVAILABLE`, and `status` said `HEALTHY`. Reads of 0.7 s made sections of 5.6 s. A disk that hung altogether cost a section up to 10 s.

**Cause.** Only flushes were timed. And a leader with a stuck disk hands over only when its followers are ahead of it, which a leader that waits for a read never notices.

**Fix.** A read that has been at the disk for half a second, or an unreadable page, makes the node unfit, and it hands over as soon as a reader waits. It takes no home back for 20 s, since a follower reads too little to tell.

**Not chosen.** Timing a read from when it is asked for would take a sound disk for slow when many homes warm at once. So only the 16 reads that the disk has count.

**Tests.** `a_leader_whose_cold_pages_do_not_come_hands_over_in_time_and_says_why` and `a_leader_whose_late_reads_keep_no_reader_waiting_leads_on`.
`a_leader_that_returns_is_warm_before_it_gets_its_home_back` had used a disk of two reads a second to make warming last. Such a disk now rightly gets no home, so the test warms in small steps with reads of 0.4 s.

**Cost.** One read of over half a second, beside a reader of cold pages, costs the node's homes a hand-over to colder followers, and one back.
