#!/usr/bin/env bash
# The outside check with calls, cached lines and cuts, in about two minutes. Needs root and nftables: wide.sh NEW_DIRECTORY
set -euo pipefail
[[ ${OUTSIDE_HAS_NETWORK:-} ]] || OUTSIDE_HAS_NETWORK=1 exec unshare --net "$0" "$@"
ip link set lo up
here=$(cd "$(dirname "$0")" && pwd)
root=$(git -C "$here" rev-parse --show-toplevel)
build=${CARGO_TARGET_DIR:-$root/target}/release
port=7400
mkdir "$1"
cd "$1"
export XDG_STATE_HOME=$PWD # no marker is left in the home
trap 'kill -KILL $(jobs -p) 2>/dev/null || true' EXIT
c++ -std=c++17 -O2 -Wall -Wextra -pthread -I"$root/include" "$here/recorder.cpp" -L"$build" -lholdfast -Wl,-rpath,"$build" -o recorder

last_second=$((SECONDS + 85))
now() { date +%s.%N; }
start_node() {
    setpriv --regid $((7000 + $1)) --clear-groups "$build/holdfast" node --cluster cluster.toml --id "$1" --dir "node$1" 2>>"node$1.log" &
    nodes[$1]=$!
}
start_recorder() {
    setpriv --regid $((7100 + $1)) --clear-groups ./recorder cluster.toml here "$1" $((last_second - SECONDS)) wide >"$1.record" &
    recorders[$1]=$!
}
crash() {
    kill -KILL "$1"
    wait "$1" 2>/dev/null || true
}
wait_until_healthy() { "$build/holdfast" status --cluster cluster.toml --wait 60 >/dev/null; }
# Each process has a group of its own, so a rule can drop all that it sends.
silence() { nft "add table ip cut; add chain ip cut out { type filter hook output priority 0; }; add rule ip cut out meta skgid $1 drop"; }
heal() { nft delete table ip cut; }
# The live recorder that has lately run the most procedures.
executor() {
    for process in "${!recorders[@]}"; do
        echo "$(tail -n 2000 "$process.record" | grep -c '^run') $process"
    done | sort -n | tail -n 1 | cut -d' ' -f2
}
crash_recorder() {
    crash "${recorders[$1]}"
    unset "recorders[$1]"
}
crash_all() {
    kill -KILL "${nodes[@]}"
    wait "${nodes[@]}" 2>/dev/null || true
}
start_all() { for id in 0 1 2 3 4; do start_node $id; done; }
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
    printf '{"name": "%s", "single": %s, "begin": %s, "in_force": %s, "lifted": %s, "end": %s%s}\n' \
        "$1" "${single:-true}" "$begin" "$in_force" "$lifted" "$(now)" "${5:+, \"processes\": [$5]}" >>faults.jsonl
}

addresses=$(for id in 0 1 2 3 4; do echo "127.0.0.$((id + 1)):$((port + 4 * id))"; done | paste -sd,)
"$build/holdfast" init --nodes "$addresses" --homes 10 --space 8GiB --out cluster.toml >/dev/null
start_all
wait_until_healthy
for process in 1 2 3 4; do start_recorder $process; done
sleep 5
fault kill 3 'crash ${nodes[0]}; cp -a node0 old' 'start_node 0'
struck=$(executor)
fault pause-executor 7 'kill -STOP ${recorders[struck]}' 'kill -CONT ${recorders[struck]}' "$struck"
fault pause 3 'kill -STOP ${nodes[1]}' 'kill -CONT ${nodes[1]}'
struck=$(executor)
fault kill-executor 3 'crash_recorder $struck' 'start_recorder 5' "$struck"
fault empty-disk 2 'crash ${nodes[2]}; rm -r node2' 'start_node 2'
fault cut 4 'silence 7003' heal
fault old-disk 2 'crash ${nodes[0]}; rm -r node0; mv old node0' 'start_node 0'
struck=$(executor)
fault cut-executor 7 'silence $((7100 + struck))' 'heal; sleep 6' "$struck"
struck=$(printf '%s\n' "${!recorders[@]}" | grep -vx "$(executor)" | tail -n 1)
fault kill-caller 3 'crash_recorder $struck' 'start_recorder 6' "$struck"
single=false fault kill-all-nodes 2 crash_all 'start_all; sleep 3'
wait "${recorders[@]}"
"$here/check.py" --doubts ./*.record >doubts
./recorder cluster.toml here 31 finish <doubts >31.record
"$here/check.py" --faults faults.jsonl ./*.record
