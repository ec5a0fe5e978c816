# Keeping an answer for as long as its program may want it

**The problem.** A majority was away for three minutes, and commits that had ended as `HF_UNKNOWN` then ended as `HF_FORGOTTEN`, though their
programs had been asking all along. The coordinator told each witness a serial below which all tries had *ended* over two minutes ago,
and a try that timed out counted as ended. A second rule dropped an epoch's whole ledger a day after its fence. Both let a clock
decide that nobody needs an answer.

**Why it was missed.** The checker knew the promise as it was first written: two minutes, or a day. No test had an outage of minutes with a try in doubt.
In the model a witness could forget anything at any time, which is safe; nothing asked whether the owner ever learns.

## Options
These were weighed on paper. Only the last was built.

| | why not |
|---|---|
| Hold the mark at the oldest try in doubt. | Every later try's bit stays for as long as the outage lasts. And it does nothing for a fenced owner. |
| The coordinator keeps asking, and stores the answer for the program. | An owner that is cut off for a day still finds nothing, and no other process can ask. |
| Keep unacknowledged commits only, and let the owner read "forgotten" as "no". | It needs nothing at all for a dead process without doubts, and we nearly chose it. But a machine that is put back to a snapshot has an owner that has acknowledged a commit and no longer knows it. That one would run its section twice. |
| **Acknowledge by a set of serials, and forget nothing else.** | Chosen. It is RIFL's rule, with gaps. |

## What was built
The coordinator keeps, for each epoch and witness, the set of tries whose programs are not in doubt, as a bound and a list of gaps. It sends that set, and
the same set as it was 150 s ago. The witness forgets the older set at once, and the newer a day after the epoch ends. Sets only grow, so messages may be lost or reordered.

- A gap closes when the program has asked and been answered, or when it drops the section without ever having taken the id.
- Under load a message goes for every 32 tries of a witness, or for as many as there are gaps. With fewer than four commits under way it goes in the lane's
  next round after each result is received, so a program that exits without detaching leaves only its last tries unacknowledged. The leader logs what has come once a second.
- A crash leaves its tries in flight, and the last few dozen at each witness, as bits that are never forgotten. The cluster cannot tell those from tries in doubt.
- Prepares lost a field. And a try may now be open for over an hour with its id taken: it used to fall behind the mark, and could never commit.
- A compute node may not hear of its fence. So it counts the 150 s only up to the root's last answer, and the witness also ignores a fenced epoch's older set.

## What cannot be had
A program sends a prepare, which is lost, and is cut off. To the witness that is a program that died idle. To answer "no" a year later, and "forgotten" to the same program's
earlier commits, it must keep one number for the epoch. So either memory grows with every program that ever ran, or some such try is forgotten, or the witness guesses. At first we kept the number for the last 16,384 epochs whose day was
over. But that breaks the interface's promise, "however long the outage", so now memory grows. The numbers are packed in blocks of 256 epochs: 20,000 epochs of one try each take under 3 bytes apiece.
We measured what stays for good at each replica of one witness, in a debug build:

| a million epochs that it served | memory | checkpoint | time to encode |
|---|---|---|---|
| of 5 tries each, one epoch in 16 of the cluster's | 8.9 MB | 2.3 MB | 8 ms |
| of a million tries each, every epoch | 4.5 MB | 4.0 MB | 4 ms |
| of 5 tries each, one epoch in 1,000, so each in a block of its own | 96 MB | 7.5 MB | 59 ms |
| that crashed with a commit unacknowledged (100,000 measured, times ten) | 1,260 MB | 34 MB | 360 ms |

So the bounds cost a witness under 5 bytes for each run of a program in the cluster: 2.4 MB a year at a run a minute, and 140 MB at a run a second. The runs that detach cleanly would need nothing, if the witness could learn which those
are. That is not built, and would bound nothing, since crashes cost far more: 1.3 KB each in memory, mostly the empty places of two B-tree nodes. Ten crashes in mid-commit a day are 5 MB a year, but one a minute is 660 MB.

So a ledger whose day is over is now kept encoded, and opened again only for a late acknowledgement or a closed id. With 100,000 epochs that crashed with one of five commits unacknowledged, that takes 98 bytes of memory each, and 28 in a checkpoint,
which is encoded in 10 ms. A crash a minute is then 52 MB a year. Packing them in blocks like the bounds would save perhaps half again, but each one that is added would mean decoding and encoding its 255 neighbours. It is still not bounded, for the reason above.

Level 3 gives up the promise for a program that is away for over a day, and [bounds all of this](expiry.md).
