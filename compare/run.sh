#!/usr/bin/env bash
# Measures the STORES in turn, ROUNDS times, and rewrites results/. See README.md.
#   run.sh part STORE [STEP...]    one round of one store, printed as a line of JSON
#   run.sh report FILE...          rewrites results/ from such lines
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
cache=$here/.cache
go -C "$here" build -o .cache/compare .

part() {
    local store=$1 path=$cache cores
    shift
    case $store in
    quorate) path=${QUORATE:-$here/../target/fast/quorate} ;;
    5637b1b | b299f29f)
        path=$cache/$store/target/release/quorate
        if [[ ! -x $path ]]; then
            mkdir -p "$cache/$store"
            git -C "$here/.." archive "$store" | tar -x -C "$cache/$store"
            (cd "$cache/$store" && cargo build --release --locked -p quorate)
        fi
        ;;
    *) "$here/install.sh" "$store" >&2 ;;
    esac
    # The servers get a quarter of the cores, so that the clients and the relay are not the limit.
    cores=$(nproc)
    SERVER_CORES=0-$((cores / 4 - 1)) taskset -c "$((cores / 4))-$((cores - 1))" "$cache/compare" measure "$store" "$path" "$@"
}

report() {
    cat "$@" >"$cache/report.jsonl"
    "$cache/compare" plot "$cache/report.jsonl" >"$here/results/plot.svg"
    mv "$cache/report.jsonl" "$here/results/runs.jsonl"
    "$cache/compare" table "$here/results/runs.jsonl" | tee "$here/results/table.md"
}

case ${1:-all} in
part | report) "$@" ;;
all)
    for _ in $(seq "${ROUNDS:-3}"); do
        for store in ${STORES:-etcd mongodb mongodb-one-set cassandra 5637b1b b299f29f quorate}; do
            part "$store"
        done
    done >"$cache/runs.jsonl"
    report "$cache/runs.jsonl"
    ;;
*)
    sed -n 2,4p "$0" >&2
    exit 2
    ;;
esac
