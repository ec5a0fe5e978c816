# A check of the commands' changes in 0.4.0

A model that wrote none of [those changes](../decisions/commands-act-on-facts.md) tried them as an operator, on real processes in network namespaces, and ran the same steps on `3d4daf35`. It found no lost data.

## Found and fixed
| how it showed | cause | fix | test |
|---|---|---|---|
| `force` never ended while its lender's link was cut for 2 s in every 5. `3d4daf35` refused. | Each fetch that began anew counted as progress. A lender counts as heard for the first 2 s of a cut, so the cuts hardly added up. | Each loss of a lender counts for at least those 2 s. | `cuts-hold-up-force` |
| A program with an old file could not attach, though a node in that file ran. All nodes shared one granted key, and the others had been added later. | Two nodes with one key counted apart only if the file listed both. | The view says where the added nodes are. So a withdrawn key that also runs an unlisted node can play both witnesses, as the [guide](../../docs/operations/keys.md#revoking) now says. | `a_node_that_was_added_later_is_a_witness_though_all_share_one_key` |
| No program attached while the root's leader was a node that had been removed and added again, and another removed node still ran. | That one's old news counted as an accusation for good. | An accusation is void if a third node accuses its author. | `a_removed_node_that_still_runs_does_not_bar_one_that_has_returned` |
| In that cluster `status` said `UNAVAILABLE`, and advised `give-up`. So did `3d4daf35`. | It refused the returned node if the removed one spoke first. | It dials such a node once more. | `removed-node-misleads-status` |
| `up` said only that the directories were empty, for a file that was too old to found a cluster. | | The message names the day. | |
| By reading, the guide's command made a `metrics.token` that the systemd unit's user could not read. | | The guide installs it for that user. | |

## Costs that stay
- A program that reaches only one node of three no longer attaches, if the nodes have granted keys. On `3d4daf35` it committed through that node. Nothing tells that node from an impostor.
- Ctrl-Z suspends the run, and no longer its copy 0.
- An unsaved `--disks` folder of 0.3.0 has no seal, so on an overlay that was mounted again it takes `--accept-loss` once.
- A copy of `up`'s folder that lacks the list of digests is not checked, since a folder of 0.3.0 has none either. With its logs missing too, the node found the damage itself.
- `down` took 0.7 s for 2.2 GB in memory. A folder that takes over 60 s to read makes it fail, with the cause, while the stop goes on. That was not staged.

## What held
- Five nodes, and nine in three cells, with granted keys, upgraded from `3d4daf35` under programs of both releases. Then each node was killed in turn, and all at once.
- Programs attached with an old file after `replace`, beside each dead node and a paused one.
- `watch` with a read-only key raised its alerts while the root was down.
- `--first-start` worked when it was given to one waiting node after another, and through a machine's supervisor.
- At a terminal: Ctrl-C, `&` and `fg`, 1.8 MB of pasted lines, Ctrl-D, raw mode and a closed input, the last five with a restart. A file as input was read whole after a restart.
- `up` took copies by `tar` and `cp -al`, and refused one that lacked a node, had a stray file or was laid over a diverged twin.
- `force` refused beside a paused lender, paused borrowers and a lasting cut.
- The tests of `resize`, and the audit's `members` and `salvage-of-three`.

`cut-ends-repair` once failed because its paused node did not return. A paused node dies of `SIGHUP` when the shell that started its case in the background ends, which a second case confirmed.
`withdrawal-before-upgrade` once upgraded a node 0.2 s after 0.3.0 had founded the cluster, which was still at level 1 and rightly refused it. That case and `finish-fences-reader` now wait for level 2.

Not tried: Slurm's GPUs, beyond a reading, and floods of readers.

## The changed tests
| test | verdict |
|---|---|
| `polled-typing-is-missed`, `others-terminal-torn`, `own-group-torn`, `no-watch-no-restart`, the users of `kill_after_first_line` | Stricter. A failed run used to pass, and now the successor must get the same line. |
| `others-typing-stops-restart` | As strict. Either reader may get the line, and the restart is still demanded. |
| `stopped-together`, `stopped-together-apart`, and the test of digests | As strict, for the new promise. They skip a changed file, demand a refusal that names it, and read the commit from a whole copy. |
| The two tests of copies in `run/mod.rs` | Stricter. They add a refusal, and show that `--accept-loss` does not take a moved original's disks. |
| `second-cut-ends-repair` | Unchanged but for its mark. It would have passed a `force` that hung, and now fails that. |
| `a_fetch_that_begins_anew_counts_once`, removed | **Weaker.** Nothing else showed that such fetches cannot hold `force` for ever, and they did. `cuts-hold-up-force` takes its place. |
| The tests of halts, and of the token | Only added to, or given the token. |
| The tests of withdrawn keys | As strict. They no longer demand that a lone node or program name the key as revoked, which it cannot know, but still that no status and no epoch is had. |
