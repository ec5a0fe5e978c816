# A leader's path

**The problem.** A section has seven participants, and each handles a read, a prepare and a decision. The budget for all that was 20 µs.
On four saturated cores of a busy machine it took 109 of the 240 µs on the nodes' loops, with the pages' own work. The largest parts, apart from page checksums, were the feed (7.3),
decoding requests (7.4), making entries (7.5), applying them (9.5) and allocation. Nearly all of it was waiting for memory.

**The budget was missed.** On a quiet machine of 32 slower cores, after the first four changes, a leader's requests still took 25 µs and its entries 7, of 132.

## What each change gained
Only the first four were timed for rate, and only together: BOX went from 40,000, 40,400 and 40,500 sections a second to 41,200, 41,800 and 42,900, and from 362–372 µs of CPU to 350–366.
The figures below are µs a section from one profile before and one after, on the busy machine. They are rough.

| change | before | after |
|---|---|---|
| An enacted decision rides with the next entry | | not timed by itself |
| Five kinds of message have a fixed layout | decoding 7.4 | about 2.5, and the payload's allocation; 0.7 KB more on the wire |
| A leader decodes its own entries, and keeps no second list of commands | applying 9.5 | 12.9: no gain, but less code, and the ops lie in the entry |
| Memory is fetched in steps, the feed is a map that can be fetched ahead, and answers share a buffer | feed 7.3, answers' allocation 2.0 | 4.7 and 0, but the waits moved into the fetching |
| Arriving payloads share a buffer | allocating and freeing 4 | none left to see on the quiet machine |
| Open tries lie close together, and validation fetches no line's time | that fetch 2 | not timed by itself |
| Small numbers in the fixed layouts are varints | 16.8 KB on the wire | 16.3 |

## Not built
- **One message for each node, with shared headers.** Seven participants lie on about five nodes, so a header would be shared by 1.4 messages. The simulator's scripts also match on single messages.
- **One record for a try.** The leader still has one, and the state another. A checkpoint and a digest need the second to follow the log exactly.
- **One checksum for a prepare.** A command is still summed when it is queued and when its entry is sealed, which costs about 2 µs. Without that it would wait for its entry with no checksum.
- **Reading a prepare in its packet.** A try would keep the whole packet until its vote. Its ops are copied into a chunk of 16 KiB instead.

## Which decisions ride
At first every enacted one did, and the simulator found four reasons against that.

| held back | what happened |
|---|---|
| an abort | Its id stayed taken, and a copy's prepare was refused. |
| a sole participant's commit | Two staged faults no longer came about, since the entry left later. Whatever a home has settled itself is now logged at once. |
| any, on a nearly full disk | New pages were refused after a free. A prepared try counts against the room until the log has its decision. |
| any, with cells | A stalled link held a section for 100.3 ms, over its bound of 100. We guess that a link with less traffic is found stalled later. |

## Wrong guesses
- Fetching each validated line's time ahead was a quarter of the fetching, and is almost never needed: the page's own time answers first.
- A fetch ahead is not free. Most of what is left is the processor standing at those instructions, probably for address translation.

## Uneven loads
On the quiet machine, against `94057aa9`, with all of the day's changes up to then. The aim was twice.

| thousands a second | `94057aa9` | now |
|---|---|---|
| `--zipf 0.5`, three runs of 4 s in turn | 36.4, 30.0, 37.1 | 48.4, 47.8, 47.9 |
| `--hot-homes`, one run of 14 s | 32.0 | 33.9 |

With `--zipf 0.5` a section takes 1.07 tries, so it follows the main job.

`--hot-homes` made 55,000 for three seconds, 21,000 to 32,000 for the next nine, and then rose. Slots start to move after three seconds, and a hot home sheds about 19, one in half a second. So we suspect the moves:
a frozen hot slot soon stops nearly every thread of a closed loop. Checkpoints begin at about the same time, and we did not tell the two apart. Letting all homes freeze at the same moment, or several slots at once, is the next thing to try.
