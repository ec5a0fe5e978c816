# Switches that trade no speed

Each switch that is off by default names its entry. Four had none, since no measurement led to them. These are the arguments.

| switch | gains | why it is off |
|---|---|---|
| `--no-wait` | A script goes on while the root carries out an order. | Exit status 0 of `remove` should mean that the machine may be switched off. |
| `node --metrics` | One node's disk, network and load, for Prometheus. | It is the only port of a node with no login and no encryption. |
| `up --no-restart` | A killed node stays down, so one can watch the cluster run without it. | A local cluster should heal as one under systemd does. |
| `HOLDFAST_NO_SKIPS` | A test that cannot run fails. | `make test` should pass without root or namespaces. It lists what it skipped. |
