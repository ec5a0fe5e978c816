#!/usr/bin/env bash
# The outside check on one machine, in about a minute: local.sh NEW_DIRECTORY [FIRST_PORT]
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
root=$(git -C "$here" rev-parse --show-toplevel)
build=${CARGO_TARGET_DIR:-$root/target}/release
port=${2:-7400}
mkdir "$1"
cd "$1"
export XDG_STATE_HOME=$PWD # no marker is left in the home
trap 'kill -KILL $(jobs -p) 2>/dev/null || true' EXIT
c++ -std=c++17 -O2 -Wall -Wextra -pthread -I"$root/include" "$here/recorder.cpp" -L"$build" -lholdfast -Wl,-rpath,"$build" -o recorder

now() { date +%s.%N; }
start_node() {
    "$build/holdfast" node --cluster cluster.toml --id "$1" --dir "node$1" 2>>"node$1.log" &
    nodes[$1]=$!
}
start_recorder() {
    ./recorder cluster.toml here "$1" 50 >"$1.record" &
    recorders[$1]=$!
}
crash() {
    kill -KILL "$1"
    wait "$1" 2>/dev/null || true
}
wait_until_healthy() { "$build/holdfast" status --cluster cluster.toml --wait 60 >/dev/null; }
# fault NAME SECONDS DO UNDO [PROCESS]
fault() {
    local begin in_force lifted
    begin=$(now)
    eval "$3"
    sleep 0.1 # A signal takes a moment to stop every thread.
    in_force=$(now)
    sleep "$2"
    lifted=$(now)
    eval "$4"
    sleep 2
    wait_until_healthy
    printf '{"name": "%s", "single": true, "begin": %s, "in_force": %s, "lifted": %s, "end": %s%s}\n' \
        "$1" "$begin" "$in_force" "$lifted" "$(now)" "${5:+, \"processes\": [$5]}" >>faults.jsonl
}

addresses=$(for id in 0 1 2 3 4; do echo "127.0.0.$((id + 1)):$((port + 4 * id))"; done | paste -sd,)
"$build/holdfast" init --nodes "$addresses" --homes 10 --space 8GiB --out cluster.toml >/dev/null
for id in 0 1 2 3 4; do start_node $id; done
wait_until_healthy
for process in 1 2 3; do start_recorder $process; done
sleep 3
fault kill 3 'crash ${nodes[0]}; cp -a node0 old' 'start_node 0'
fault pause 3 'kill -STOP ${nodes[1]}' 'kill -CONT ${nodes[1]}'
fault empty-disk 2 'crash ${nodes[2]}; rm -r node2' 'start_node 2'
fault old-disk 2 'crash ${nodes[0]}; rm -r node0; mv old node0' 'start_node 0'
fault pause-program 7 'kill -STOP ${recorders[2]}' 'kill -CONT ${recorders[2]}' 2
fault kill-program 3 'crash ${recorders[3]}' : 3
wait "${recorders[1]}" "${recorders[2]}"
"$here/check.py" --doubts ./*.record >doubts
./recorder cluster.toml here 31 finish <doubts >31.record
"$here/check.py" --faults faults.jsonl ./*.record
