# `make demo` and `make test` install what they need (scripts/setup).
#
# Everything uses the release profile, so that RocksDB is compiled once. The simulator is kept
# apart from the rest: it turns on the protocol's planted bugs, which no binary of ours may have.

.PHONY: build demo test lint test-rust test-sim test-console test-clients checker check test-check
# The steps share one target folder, and some start clusters of their own.
.NOTPARALLEL:

build: ## target/release/quorate
	scripts/setup build
	cargo build --release --locked -p quorate

demo: build ## five regions on this machine; pass flags as DEMO="--port 9000"
	exec target/release/quorate demo $(DEMO)

test: setup-test lint test-rust test-sim test-check test-console test-clients test-compare ## all that CI runs

.PHONY: setup-test
setup-test:
	scripts/setup test

lint: build
	cargo fmt --all --check
	cargo clippy --release --locked --workspace --all-targets -- -D warnings
	cargo check --locked --manifest-path fuzz/Cargo.toml --target-dir target/fuzz

test-rust: build
	cargo test --release --locked --workspace --exclude quorate-sim
	unshare --map-root-user --mount cargo test --release --locked --workspace --exclude quorate-sim --test cluster -- --ignored a_disk_fills counter_dir_is_full a_second_mount

test-floods: build ## every request that once exhausted a node, all at once; takes minutes
	cargo test --release --locked --workspace --exclude quorate-sim --test cluster -- --ignored --nocapture all_floods_at_once

test-sim:
	cargo test --release --locked -p quorate-sim

checker: ## target/release/quorate-check, one static binary; needs Go
	cd check && CGO_ENABLED=0 go build -o ../target/release/quorate-check .

check: build checker ## try to break the promises of docs/guarantees.md; pass flags as CHECK="--length 1h"
	target/release/quorate-check $(CHECK)

test-check: build checker
	cd check && test -z "$$(gofmt -l .)" && go vet ./... && go test ./...
	target/release/quorate-check --length 45s --storm 10s --rate 400
	target/release/quorate-check --length 25s --storm 8s --rate 400 --secure --hostile "" --calm 0 \
		--faults full-disk,power-cut,damage,clone,readdress,clock,tokens,cut

test-console: build
	npm ci --prefix tests/console --no-audit --no-fund --ignore-scripts
	node --test --test-reporter spec tests/console/console.test.js

test-clients: build
	tests/clients/run

# No sanitizer: the code under test has no `unsafe`.
FUZZ_SECONDS ?= 1200
.PHONY: fuzz
fuzz: ## not part of CI; needs cargo-fuzz and a nightly compiler (fuzz/README.md)
	cargo +nightly fuzz run -s none -a peers fuzz/regressions/peers/*
	for target in requests encodings stored formats peers; do \
		cargo +nightly fuzz run -s none -a $$target -- -max_total_time=$(FUZZ_SECONDS) -len_control=0 -timeout=20 || exit; \
	done

.PHONY: compare test-compare
compare: build ## etcd, Cassandra, the baseline and this commit side by side: 35 minutes, as root (compare/README.md)
	compare/run.sh

test-compare:
	cd compare && test -z "$$(gofmt -l *.go */*.go)" && go vet ./... && go test ./...
