# Keys with roles

**The problem.** Every process had the same key, and a hello's word for who was speaking was believed ([one-key-no-roles](../bugs/one-key-no-roles.md)). A dashboard could remove nodes, and a leaked file could only be answered with a new cluster.

## Where the role is checked
| option | why not, or why |
|---|---|
| At the link, in the transport | With cells, a program's messages arrive inside envelopes, and large ones in pieces. Its gateway would have to decode every envelope, which it has been built not to do. |
| A role beside each `Peer`, and in each envelope's label | It changes a type that hundreds of signatures have, and lengthens each label. |
| **Two bits of the connection's name** | The node that accepts a connection already draws its name, and gateways already overwrite a label's sender with that. So the role arrives for free, and one check in `Node::dispatch` covers links, pieces, envelopes and bypasses. |

The cost is two of a name's 44 random bits. A relay takes beats and asks for stamps without `dispatch`, so it makes the same call.

Going through what a read-only key must be able to send found four ways to harm a writer without writing. Each is closed:
a `Leave` or a `Beat` with a writer's epoch; a hello with a writer's name, which every view shows, and which ended that link or joined it as a hedge; taking its followers' reports; and an envelope addressed to another program.
A fifth was closed later: [a forged time](../bugs/reader-forges-time.md).

## Where revocations live
The first design put them in the view and in each node's note. That changes two stored formats and the root's hash, and cannot revoke while the root is down, which is when one may most want to.
But a revocation is never undone, so it needs no order. A set that only grows can be merged from anybody whom one trusts, so each node sends its own at the start of each link. Removal can be undone by `add`, so that part carries the version of its order.

We thought of signing revocations, so that a stolen node's key could not revoke others by way of a node that has missed the news. Such a key can as well rewrite that node's logs, so it would protect nothing.

A ledger of grants in the operator's file would let `revoke` take a name, and catch a mistyped one. But it makes `grant` write a file that is often read-only or copied. Instead an id has 16 check bits that tie it to its cluster.

## Rotation with no agreed state
If the cluster had to agree on "also trust the new authority", a program with an old file could not check a node that already shows the new certificate. So a file that is granted during a rotation has a certificate from each,
and each handshake uses the newest authority that both ends have. Trust then comes from files alone, and the only shared step is the last, which is one more revocation.

Files are read again on request, and after a refusal. Watching them would take a thread or a `stat` in every program, on file servers that may hang.
The systemd unit used `LoadCredential`, which copies the file at the start, so no rotation would have reached a running node. It now reads the file itself.

## Inside `holdfast run`
`rotate --finish` used to need `--force` there. `run` kept a link under the old key and never polled it, and the operator had to find its private files. It now reads the operator's file once a second, and grants those anew.
A new key keeps the id of the old one. With a new id, the revocation before the backup would have missed a cut-off copy that still had the old key.

## A removed node that runs on
It hears of no revocation after its own. `status` with a withdrawn key was refused by all the others and answered by that one, and so reported a root with no leader. A command now stops as soon as any node says that its key was withdrawn.

## What it costs
On one busy core, in the tests' optimised build:

| | |
|---|---|
| the check of one message, in a loop over four kinds of request | 2.5 ns; 3.6 to 4.2 ns if the kinds come at random |
| a handshake, both ends together | 523 µs, of which the two certificates' signatures are 160 |
| certifying itself, for each endpoint with the operator's file | 200 µs |

A section of the main job sends about 20 requests, so the check adds under 0.1 µs to it. A node's messages skip it.

`bench/box --faults rotations --seconds 20 --data 256MiB --threads 200 --parts 2` on three shared cores rotated five times and was verified. Its slowest section took 965 ms, and p99.9 was 502 ms.
Replacing a link loses what is on its way, so a few sections wait for a resend. Moving the stream over as a hedge does would avoid that, and was not worth it for so rare an event.

A release before this one showed raw public keys, so its handshake now fails before either end can name its version. Its programs report a root that does not answer.
