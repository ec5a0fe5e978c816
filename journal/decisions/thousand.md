# What a machine pays among a thousand nodes

## The problem
With four nodes on each of 250 machines of one core, [the cores were full before any section came](../runs/thousand.md). We wanted a machine to pay once for its packets and flushes, however many nodes it has.
**That is reached only where a machine leads one home.** A space that needs several for each machine, as the customer's does, still pays four packets for each in a period.

## One home for each machine
`init` gave each node a home to lead, and so two to follow. With a third as many, one node of a machine leads and the two others follow one home each. The packets of replication fell from 640 a second to 300, and the flushes from 630 to 350.
So above 128 machines `init` chooses as few homes as the space allows and as give each node a replica. The price is that one thread leads for the whole machine, and that a failed machine has one heir.

| weighed on paper | why not |
|---|---|
| Entries travel through the gateways | It trades a packet between machines for two within them, which gains only where a tunnel makes packets dear. Elections would depend on a third node. |
| One process for all of a machine's nodes, with one log | It is the full answer, and a new driver and disk format. |
| Shared memory between a machine's processes | The packets within a machine are the cheap ones here. It leaves the wake-ups. |

## The window
It followed the worst home's last sample. Among 750 homes some machine is always late, so every window was nearly shut. It now follows the mean in which each home counts by the requests that wait there.
A quantile of the homes did as well, but would miss one hot home among many.

**Its gain is not shown.** On the first draw, opening the window only moved the wait to the full cores. On the second the old rule did no harm.

## The small changes
Ten switches were varied together over 24 slices of one run, each on in half of them. A cell is the mean of the slices with that switch against those without. We take 3% of the median and 10% of the p99 for noise.

| switch | median | p99 | the core's load | packets | kept |
|---|---|---|---|---|---|
| A straggler is found by its echoes, and not by the length of its rounds | −4% | −9% | +2% | +3% | yes |
| Probes are shared, test dials are rare, and ticks fall on the entries' step | −3% | −5% | −2% | −4% | yes |
| In a cube, a relay is a corner only in need | −2% | −10% | −3% | −2% | yes |
| Nodes other than the gateway rest for 15% of a period between rounds | 0% | −11% | −2% | −6% | no |
| The gateway rests for 20% | +4% | +7% | −7% | −3% | no |
| The other nodes run at nice 5 | −2% | −6% | 0% | 0% | no |
| A relay's answers wait for their step | −2% | +6% | +1% | −1% | no |
| Nodes and programs stay with a gateway that limps | −1% | −2% | −2% | −1% | no |
| A period of 33 ms | +35% | +30% | −21% | −32% | no |
| The window leaves out the latest quarter of the homes | +1% | −1% | +2% | +1% | no |

So even the three that we kept are at the edge of the noise. Stragglers are now spared for 4 s and not 30, as they were in all slices. [The patch](../trials/thousand-switches.patch) has every switch.
It also holds a flush until a period's entries have come. With 750 homes that saved about a quarter of the flushes in one slice, and we did not time it again.

## Wrong guesses
- **That the window was the limit.** The logs showed sections waiting for it, but the cores behind it were full.
- **That a small space would do for trials.** At 8 GiB and seconds a section, retries probably spoilt fourteen slices.
- **That a longer period would pay.** It frees a fifth of the core, but a section is about nine periods long.

## What is left
The tail. We suspect runs of slow machines that are neighbours in the ring, so that all of a home's replicas are slow and a hand-over cannot help.
