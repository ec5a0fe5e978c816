# Host names

**The problem.** Listener and dialler each took a name's first IPv4 address, and logged a failed look-up only at the debug level. Four runs in network namespaces showed what that costs:
with IPv6 and Debian's `127.0.1.1` line no cluster formed; a program with IPv6 alone could not reach names with both families; with the first name server down, `status` gave up after 3 s on look-ups that took 5;
and with one name unknown to the operator's machine, `status` called a healthy cluster `UNAVAILABLE` and offered `give-up --accept-loss`.

## Listening
| option | verdict |
|---|---|
| A named node listens on every address | Three lines, and it follows any move. But a node whose name is on a private network would open its port on the public one, and two names on one machine could not share a port number. |
| One socket for each of the name's addresses that the machine has, looked up again every 3 s | Chosen. It costs a look-up on another thread, and one comparison in each poll. A name that moves to another machine leaves the sockets as they are. |

## Dialling
The attempts that a dial already made every 100 ms now go to the addresses in turn, and the one that worked goes first next time.
The hard part is a refusal, which is the hint that a process is dead, and drops the waiting messages. Reporting the first would call a running node dead because a stale address refuses.
Waiting for all would never report a wrong secret where a firewall drops IPv6. So a refusal is reported once all addresses have failed, or the others have had half a second. A name with one address behaves as before.

## Look-ups that fail
Our first plan was to leave such a node out of the nodes that groups wait for. That breaks `give-up` and `replace` for a cloud machine whose name went with it, since they use the same list.
So the commands keep the list, and only the advice is withheld. All of it is: a leader out of sight makes every other silent member look awaited too.

A name has one look-up under way at most. Before, a slow one was started again every 2 s, and a few names could use all 32 threads.

`holdfast node` without `--id`, and a program in a cluster with cells, look up every machine's name to find their own. They now do so 32 at a time, instead of waiting 5 s for each.

The tests are in `crates/cli/tests/commands/names.rs`.
