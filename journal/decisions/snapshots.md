# Snapshots: reading at an earlier stamp

## The problem
To read one cached word again took two round trips, for a stamp and for a notice: 400 to 650 µs, against 0.2 µs locally. Real-time order needs both.

## The choice
The cache already keeps each page's span. A try that takes over an earlier stamp therefore finds its pages good, and tells its lane nothing. No message and no node changed.

| what a program holds | for | against |
|---|---|---|
| a fixed moment, which expires | Several sections and threads see one state. | A failover of half a second makes a snapshot of 100 ms throw, so every caller needs a loop. |
| a view that renews itself | No errors. | Two reads of one "snapshot" would differ. |

We built both, under two names. A *recent* section has no object at all, and its age counts to its beginning, as a read-only section's order does.

## Keeping the old versions
Homes keep versions only for the stamps of open readers. So a snapshot holds the try that took its stamp. The recent moment does not: nobody would ever close it, and homes would keep versions for ten minutes.
A recent section that finds its versions gone runs again with a new stamp of its own.

## Left out
A snapshot's age is not checked at each read, since a clock costs more than a cached read does. The simulator does not run snapshots; real nodes are killed and paused instead.
All these sections use the first lane, so their misses do not spread over the others.
