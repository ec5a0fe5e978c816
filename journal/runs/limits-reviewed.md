# The stated limits, looked at again

The limits that lose data were stated before [markers named directories](../bugs/former-directories.md). This asks of each whether its reason still holds.
The reason is always a pair of runs. The nodes that answer hold the same bytes and hear the same messages in both, and in one of them a promise says that they must serve.
A marker ends such a pair only if it differs between the two. It changes when a node changes directories, when a member of the root starts, when nodes or the root's members change, and when trust is withdrawn. It does not change with a commit.

| limit | the run in which they must serve | does a marker differ? | result |
|---|---|---|---|
| [every-copy-is-old](../bugs/every-copy-is-old.md) | All lose power when the images are made. | Yes, if the nodes had left those directories. No, if a directory goes back in place, or the machine does. | The first form is fixed. The rest holds. |
| [lone-root-old-disk](../bugs/lone-root-old-disk.md) | The same, with one replica. | The same. | The same. |
| [twin-in-a-pair](../bugs/twin-in-a-pair.md) | One node pauses, and the other restarts. | No. The successor wrote its own machine's marker, and the partner's went back. | Holds. |
| [twin-beside-old-disks](../bugs/twin-beside-old-disks.md) | One pauses, and two restart. | No. The third was down while the successor ran. | Holds. |
| [machines-from-before-a-growth](../bugs/machines-from-before-a-growth.md) | The cluster never grows. | No, they went back too. | Holds. |
| [refound-from-first-file](../bugs/refound-from-first-file.md) | The first start. | There is none in either. | Holds. |
| The original of a cloned device | The clone is never used. | It can, since the volumes have different names. | [Fixed](../bugs/clone-leaves-its-original.md). |
| The same, if the kernel shows no name or the same one, as for a virtio disk with no serial number, a file server, or a whole btrfs | The same. | No. The node cannot tell that it runs on a clone. | A form of every-copy-is-old. |
| A directory that was left, with all its node's markers lost, and no log in reach that names a later one | It is never left, and the markers are lost. | There is none in either. | A form of the first two. |
| A copy from under `trust-disks`, after `trust-disks off` | The power fails while the setting is on. | It can. | [Fixed](../bugs/trust-outlives-withdrawal.md), unless the marker goes back too. |
| `give-up` beside an old disk | The other disk is current, and the operator says the same. | Yes, if its node had left that directory: no word counts it. Otherwise no. | The first form is fixed. The rest holds. |

## A marker that follows the log
Where only directories go back, a marker with each group's position would tell the runs apart. It would have to be flushed before each acknowledgement, on a disk that may be a file server or full, so every commit would wait for it.
Written now and then, it would catch older images only. Either way it would refuse directories that were all put back on purpose, which must start. So it closes neither of the first two limits.

## Too much work
These two were once listed as bugs, and their tests fail as they did then.

**[overload](../bugs/overload.md).** In its test 1,000 sections of 1 KiB begin together, and a node's link carries 200 KB a second. Each must be on two of its home's three disks, so the five nodes must receive 2,048 KB between them.
In 2 s they can receive 2,000 KB, before any header. So no protocol commits them all in time, and with twice the threads not half. Refusing some keeps the bound only by not doing them.

**[load-causes-failover](../bugs/load-causes-failover.md).** Followers see the same until a leader that waits for a core runs again as if it had stopped. A stopped one must be replaced within 2 s, so whatever the timeout, a longer wait for a core deposes a sound leader.
That shows that no fix exists for all waits. It does not excuse any one timeout: the test's 400 ms would pass with `--failover-ms 500`, and every real failover would take 0.3 s longer.
A needless election costs a few milliseconds and no answer, while the sections of a leader that is kept wait for as long as it does. So the default stays.
