# Containers, and values that were half understood

All of these showed when the commands were run as they are deployed: under systemd, as a container's first process, and with options as people type them.

**Whose is a cgroup?** Three nodes with `MemoryMax=600M` each allowed themselves 200 MiB, since every limit was divided by the machine's nodes. And under `MemoryHigh=200M` a node took 932 MiB for its limit.

| option | verdict |
|---|---|
| Never divide the node's own cgroup | Wrong for `holdfast node` without `--id`, and for `up`, in a container. The nodes would be killed for memory. |
| Count the nodes in the cgroup | The first to start sees none of the others. |
| Divide unless the node is the cgroup's only process | Chosen. Whatever starts several nodes is in their cgroup itself. It errs low for a node behind a wrapper, and high only if nodes are put into one cgroup from outside. |

**The first process** gets no signal that it does not handle. Only a node that had replayed its disk, and `up`, handled SIGTERM. Handlers for each command would have missed the next one,
so `main` installs one that exits, and a command that stops in good order takes over from it.

**`add` with a read-only file** changed the cluster and then reported a write error. It now checks first. A disk can still fill in between, so the later error says that the order stands.

**`--memory-limit 4096`** meant bytes, and gave a healthy cluster that refused every write. We first meant to refuse every bare number, but `restore --check` prints one for `--space`, and scripts compute them.
So a bare number is refused below 1 MiB, which covers up to 1 TiB typed in mebibytes. Gibibytes typed in kibibytes still pass for bytes.

**`--log warning`** was taken for a module's name, and silenced everything. Both of `tracing-subscriber`'s parsers do that, so the list is now split by our own code, and what it does not name stays at `info`.

The cluster file already read a byte order mark and CRLF. In UTF-16 it is refused, and the message now names the encoding.
