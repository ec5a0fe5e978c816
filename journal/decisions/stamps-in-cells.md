# Stamps in a cluster with cells

**The problem.** On 64 machines a nearly idle section took 28.6 ms, and 11.4 of that went on its two stamps. At 98,000 sections a second they took 28 of 101 ms.
A stamp made four hops, to the cell's relay, to the root and back, and the last waited for the timetable. On one machine [stamps hardly matter](timeline.md#removing-a-wait-gives-back-a-third-of-it), but here the load is open, and a wait counts in full.

## Method
The main job on 64 simulated machines, in 8 x 8 but for the last column. [stamp-ways.patch](../trials/stamp-ways.patch), for `003bf548`, has the test and the first switches.
Each cell is one run's median in ms, and the thousands of packets a second that the busiest machine sends. Rounds take no time there, so **these are no measurements of real machines.**

| sections a second; ms a hop; us a packet | 1,200; 0.5; 100 | 7,000; 0.5; 100 | 24,000; 0.5; 100 | 24,000; 1.2; 100 | 12,000; 1; 500 | that, in a cube |
|---|---|---|---|---|---|---|
| before | 19.3; 7.0 | 34.8; 9.9 | 46.2; 8.5 | 87.3; 6.9 | 96.6; 2.4 | 119.8; 2.1 |
| every gateway always asks the root itself | 17.2; 6.8 | 38.9; 17.9 | 48.6; 25.1 | 86.0; 16.3 | 115.0; 6.9 | 122.6; 6.0 |
| asks and answers leave twice in a period | 19.2; 7.2 | 32.1; 13.6 | 41.5; 16.1 | 76.3; 10.5 | 86.2; 4.7 | 103.2; 4.3 |
| four times | 19.0; 7.7 | 31.7; 18.9 | 40.1; 22.5 | 75.0; 15.0 | 73.4; 6.7 | 99.5; 6.6 |
| **1.** the relay's answers leave at once | 19.6; 6.9 | 34.2; 9.7 | 45.0; 10.2 | 82.5; 6.8 | 90.7; 3.0 | 119.2; 2.8 |
| **2.** that, and one prepare trails | 19.1; 6.9 | 30.0; 9.9 | 39.0; 10.3 | 73.2; 6.7 | 84.7; 2.9 | 103.2; 2.7 |
| **3.** those, and the three below | 16.9; 7.1 | 30.3; 9.6 | 38.7; 10.0 | 70.8; 6.8 | 74.3; 2.9 | 97.7; 2.7 |

The last row also has the programs' congestion control, and its parts were not timed one by one:

- A gateway asks the root itself, but only while the root could afford that from all machines. Under load the root's replicas would send three times the packets.
- A stamp goes from the gateway to its program at once. In that row it also hurried through a cube's corner, but a test then found gateways 1% over their packets, so that is gone.
- A lane may have 24 asks out, not 8. On real machines a stamp outlasted eight of its rounds.

## One prepare trails
[We had seen no way](two-sleeps.md#the-commits-stamp-stays-on-the-serial-path) to overlap the commit's stamp with its prepares, since the one that is held back is as late as before.
But a commit waits for the *slowest* of seven homes, and the one that is held back can be the *nearest*. Its vote usually needs one hop each way, or none.

The model of fences came first. With only one prepare waiting, and all under the try's first stamp and lease, both its properties hold. Without the wait, a commit that is called after the fence succeeds.

- Later tries' prepares overtake the one that trails, so a home counts the orders of such prepares apart. Sharing the count of last votes would have queued them behind a batch at a lost home.
- The coordinator never aborts such a try itself, although it knows that a prepare has not left. A copy of the program may send it.
- **The price:** when the root fails over, the tries that were between their first prepares and their stamp hold locks until they are settled, and run again. Before, they waited with nothing locked.
- Without cells no home is nearer than another, and we estimate the gain on BOX at 1 to 2%. So all prepares wait there.
