---
status: fixed
---
# new-key-fences-reader: a program was fenced once when its read-only key was changed

**Found by** the model that fixed [reader-speaks-for-another](reader-speaks-for-another.md). It was that fix's cost.

**How it showed.** `--fence-ms` after the change the program lost its epoch, and with it its open sections and snapshots. It rejoined by itself.

**Cause.** A reader's beat counts only under the key with which it joined. Nothing told a node that the new key's holder was the same process.

**Fix.** A reader draws a secret, and sends it with each beat until the root has logged it. While its beats go unanswered it sends it again. If that comes under another read-only key, the root logs the link's name as the epoch's holder.
The secrets are in the root's state, and not in the view, which every reader gets.

| other way, not built | why not |
|---|---|
| Keep the secret in the leader's memory. | A failover during the change would still fence. |
| Let any reader take over an epoch that has been silent for a while. | A hostile key could end a reader that only stalls. |
| Derive the twenty bits in a link's name from a secret. | A million hashes find another secret for them. |

**Cost.** At level 2: a request, a reply, a change of the view, a command and a tail of the root's state. One more entry in the root's log for each read-only epoch. A reader's beats are dropped for about half a second after the change.
A key that is changed within the first round trips of an epoch, before its secret is logged, still costs that epoch.

**Tests.** The case `new-key-fences-reader`, `only_its_own_secret_gives_a_readers_epoch_to_another_key` and `a_read_only_program_goes_on_when_its_key_is_changed`.
