#!/usr/bin/env bash
# Measures the four stores in turn, ROUNDS times, and rewrites results/. See README.md.
set -euo pipefail
cd "$(dirname "$0")"

compgen -G '.cache/cassandra/lib/cassandra-all-*.jar' >/dev/null || ./install.sh
go build -o .cache/compare .
if [[ ! -x .cache/baseline/target/release/quorate ]]; then
    mkdir -p .cache/baseline
    git -C .. archive baseline | tar -x -C .cache/baseline
    (cd .cache/baseline && cargo build --release --locked -p quorate)
fi

for _ in $(seq "${ROUNDS:-3}"); do
    .cache/compare measure etcd .cache
    .cache/compare measure baseline .cache/baseline/target/release/quorate
    .cache/compare measure cassandra .cache
    .cache/compare measure quorate ../target/release/quorate
done >.cache/runs.jsonl

mv .cache/runs.jsonl results/
.cache/compare plot results/runs.jsonl >results/plot.svg
.cache/compare table results/runs.jsonl | tee results/table.md
