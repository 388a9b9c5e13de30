#!/usr/bin/env bash
# Measures the STORES in turn, ROUNDS times, and rewrites results/. See README.md.
set -euo pipefail
cd "$(dirname "$0")"

compgen -G '.cache/cassandra/lib/cassandra-all-*.jar' >/dev/null && [[ -d .cache/mongodb ]] || ./install.sh
go build -o .cache/compare .

# The servers get a quarter of the cores, so that the clients and the relay are not the limit.
cores=$(nproc)
export SERVER_CORES=0-$((cores / 4 - 1))

for _ in $(seq "${ROUNDS:-3}"); do
    for store in ${STORES:-etcd mongodb mongodb-one-set cassandra 5637b1b c64d4c4 quorate}; do
        case $store in
        quorate) path=../target/fast/quorate ;;
        5637b1b | c64d4c4)
            path=.cache/$store/target/release/quorate
            if [[ ! -x $path ]]; then
                mkdir -p ".cache/$store"
                git -C .. archive "$store" | tar -x -C ".cache/$store"
                (cd ".cache/$store" && cargo build --release --locked -p quorate)
            fi
            ;;
        *) path=.cache ;;
        esac
        taskset -c "$((cores / 4))-$((cores - 1))" .cache/compare measure "$store" "$path"
    done
done >.cache/runs.jsonl

mv .cache/runs.jsonl results/
.cache/compare plot results/runs.jsonl >results/plot.svg
.cache/compare table results/runs.jsonl | tee results/table.md
