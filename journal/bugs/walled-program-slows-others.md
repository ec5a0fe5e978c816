---
status: fixed
---
# walled-program-slows-others: a port that was closed to one program cost all of them over 2 s

**Found by** chaos's `closed-to-one`, once it no longer excused the programs that can reach every node.

**How it showed.** In about one run of three, other programs' calls took 2.0 to 2.2 s. The walled program's own sections always took 2.1 s or more. No answer was wrong.

**Causes.** The programs' slow logs showed two waits.

- The walled program was the executor. Its batch was aborted, and the next one waited for a way to the walled home, with no locks but with all its holds. A hold ended only 600 ms after its own recall, so the successor waited that long for each line in turn.
- A program chose a way round only when its test dial had failed, after 1.5 s.

**Fixes.** An executor gives up the hold on a recalled line at once if a batch in doubt has touched it. It keeps the copy, which the home still watches, as after a lapse.
And a program that still waits for a node goes round it as soon as its dial has had no connection for 0.5 s while another node has answered. The verdict for the root takes 1.5 s as before.

**Cost.** A batch in doubt loses its lines sooner. A program may try a way round a dead leader whose failover takes over 0.7 s, which costs one more sending of its requests.

**Tests.** `calls::walled`, in the simulator: four reads took 1.95 s and must now take under 0.3 s, and the walled program's section took 2.15 s and must take under 1.3 s. `programs_go_round_a_closed_port` is no longer allowed to fail.
