# `make demo` and `make test` install what they need (scripts/setup).
#
# Everything uses the release profile, so that RocksDB is compiled once. The simulator is kept
# apart from the rest: it turns on the protocol's planted bugs, which no binary of ours may have.

.PHONY: build fast demo mail mail-server dist quick test soak audit journal checker check setup-lint setup-test compile-tests install-console install-clients
.PHONY: lint lint-rust lint-scripts lint-js lint-go test-go test-rust test-crashes test-floods test-sim test-check test-planted-bugs test-console test-clients test-mail test-chart

export PATH := $(CURDIR)/target/tools/bin:$(PATH)
PRODUCT := --release --locked --workspace --exclude quorate-sim
SIM := --release --locked -p quorate-sim
LINTERS := target/tools/python/bin
# Steps that start no cluster run side by side. Those that do run alone, so that none starves another.
TOGETHER = $(MAKE) --no-print-directory --jobs --output-sync
IN_TURN = $(MAKE) --no-print-directory --jobs=1

build: ## target/release/quorate
	scripts/setup build
	cargo build --release --locked -p quorate

fast: ## target/fast/quorate, optimized as a release is; use it for benchmarks
	scripts/setup build
	scripts/train
	cargo build --locked -p quorate --profile fast --target host-tuple --config target/fast/profile.toml
	install target/$$(rustc --print host-tuple)/fast/quorate target/fast/

demo: build ## five regions on this machine; pass flags as DEMO="--port 9000"
	exec target/release/quorate demo --gateways $(DEMO)

mail: build mail-server ## the demo, with a mail server in each region; also takes PORTS="-smtp 2525 -imap 1143"
	exec target/release/quorate-mail demo -quorate target/release/quorate $(PORTS) -- $(DEMO)

mail-server: ## target/release/quorate-mail
	scripts/setup mail
	cd examples/mail && go build -buildvcs=false -o ../../target/release/quorate-mail .

dist: ## a wheel, an archive and a Debian package in dist/
	scripts/setup dist
	scripts/dist

quick: setup-lint ## lints, unit tests and the simulator's scripts
	$(TOGETHER) lint
	cargo nextest run $(PRODUCT) --lib --test entity --test simulated --status-level fail
	cargo test $(SIM) --test scripts --test teeth

test: setup-test ## all that CI runs
	$(TOGETHER) lint compile-tests install-clients test-go mail-server
	$(IN_TURN) --keep-going test-rust test-crashes test-sim test-check test-console test-clients test-mail

soak: setup-test ## long runs, which take about an hour
	cargo run $(SIM) -- seeds 500000 --first $$(date +%s)000 --threads $$(nproc)
	for n in 1 3 7; do cargo run $(SIM) -- seeds 100000 --regions $$n --first $$(date +%s)000 --threads $$(nproc) || exit; done
	cargo run $(SIM) -- models --long
	QUORATE_SEEDS=50000 cargo test $(SIM) --test transactions keep_their_promises
	$(IN_TURN) test-floods test-planted-bugs dist check CHECK="--length 15m"
	tests/packages
	cargo test $(PRODUCT) --test cluster -- --ignored twenty_thousand
	$(IN_MEMORY) cargo test $(PRODUCT) --test backup -- --ignored a_weeks_backup
	@# Four times as many tests at once as the cores can carry.
	cargo nextest run $(PRODUCT) --test cluster --test api --test-threads $$((4 * $$(nproc)))

audit: ## known vulnerabilities in our dependencies; needs the network, so it is not part of CI
	command -v cargo-audit || cargo install --quiet --locked --root target/tools cargo-audit@0.22.1
	cargo audit

journal: ## the journal's index
	scripts/journal_index.py

setup-lint setup-test: setup-%:
	scripts/setup $*

compile-tests: build
	cargo test $(PRODUCT) --no-run
	cargo test $(SIM) --no-run

install-console: setup-lint
	npm ci --prefix tests/console --no-audit --no-fund --ignore-scripts

install-clients:
	ONLY_INSTALL=1 tests/clients/run

lint: lint-rust lint-scripts lint-js lint-go
	cd tests/fixtures && sha256sum --check --quiet SHA256SUMS

lint-rust:
	cargo fmt --all --check
	@# A gateway uses no part of a node.
	cargo tree --locked -p quorate-gateway | awk '/quorate-(api|node|worker|storage) |rocksdb/ { print; found = 1 } END { exit found || !NR }'
	cargo fmt --manifest-path fuzz/Cargo.toml --check
	cargo clippy --release --locked --workspace --all-targets -- -D warnings
	@# A check links nothing, so naming any folder for RocksDB saves compiling it again.
	ROCKSDB_LIB_DIR=/usr/lib cargo clippy --locked --manifest-path fuzz/Cargo.toml --target-dir target/fuzz -- -D warnings

LAX_SHELL := compare/run.sh tests/clients/run tests/fixtures/11/make
UNTYPED := ^tests/|^scripts/(tabulate-runs|fleet/(__main__|generator|meter|node|plan|process|report))\.py

lint-scripts: setup-lint
	shellcheck $$(git grep -lE '^#!/(usr/)?bin/(env )?(ba)?sh' -- $(LAX_SHELL:%=':!%'))
	shellcheck --severity warning --exclude SC2155 $(LAX_SHELL)
	@# The Dockerfile's build sees only the files that .dockerignore names.
	! $(MAKE) --dry-run fast | grep -o '^scripts/[^ ]*' | sed 's/^/!/' | grep -vxFf .dockerignore
	scripts/check_links.py
	$(LINTERS)/ruff check
	$(LINTERS)/mypy --strict --allow-untyped-calls --cache-dir target/mypy --follow-imports silent --ignore-missing-imports \
		$$(git ls-files '*.py' | grep -vE '$(UNTYPED)')

lint-js: install-console
	tests/console/node_modules/.bin/eslint --config tests/console/eslint.config.js crates tests

lint-go: setup-lint
	! gofmt -l $$(git ls-files '*.go') | grep .
	for module in check compare examples/mail tests/clients/go; do go -C $$module vet ./... || exit; done

test-go:
	go -C check test ./...
	go -C compare test ./...

# A test keeps its data in memory, if there is room, unless it is about disks.
ABOUT_DISKS := not package(quorate) | test(/^(bad_blocks|copies|decay|disks|identity|restoring|slips)::/)
IN_MEMORY = $(shell df --output=avail /dev/shm | awk 'NR == 2 && $$1 > 16e6 { print "TMPDIR=/dev/shm" }')

test-rust: setup-lint build
	cargo nextest run $(PRODUCT) -E '($(ABOUT_DISKS)) - binary(crash)'
	$(IN_MEMORY) cargo nextest run $(PRODUCT) -E 'not ($(ABOUT_DISKS))'
	cargo test $(PRODUCT) --doc
	unshare --map-root-user --mount cargo test $(PRODUCT) --test cluster -- --ignored a_disk_fills counter_dir_is_full a_second_mount clients_fill_every_disk

# These share out the cores among themselves, so they need to be in one process.
test-crashes:
	cargo test $(PRODUCT) --test crash

test-floods: build ## every request that once exhausted a node, all at once; takes minutes
	cargo test $(PRODUCT) --test cluster -- --ignored --nocapture all_floods_at_once

test-sim: setup-lint
	cargo nextest run $(SIM)

checker: ## target/release/quorate-check, one static binary; needs Go
	cd check && CGO_ENABLED=0 go build -o ../target/release/quorate-check .

check: build checker ## try to break the promises of docs/guarantees.md; pass flags as CHECK="--length 1h"
	target/release/quorate-check $(CHECK)

# The seeds are fixed, so that a commit is judged alike each time. `make check` and `make soak` draw new ones.
test-check: build checker
	target/release/quorate-check --seed 1 --length 45s --storm 10s --rate 400
	target/release/quorate-check --seed 2 --length 25s --storm 8s --rate 400 --direct --repeatable-commits --secure --hostile "" --calm 0 \
		--faults full-disk,power-cut,damage,clone,readdress,clock,tokens,cut,standstill
	target/release/quorate-check --seed 3 --drills 1

# The check must name the promise that a planted bug breaks.
CATCH = QUORATE_SABOTAGE=$(1) target/release/quorate-check --binary target/sabotage/quorate --dir target/sabotage \
	--length 2m --storm 10s --rate 400 --calm 0 --backup=false --feeds "" $(3) \
	> target/sabotage/$(1).log; cat target/sabotage/$(1).log; grep -qE 'cases break "($(2))' target/sabotage/$(1).log
AT_GATEWAYS := --hostile call-orders,forged-ids --faults gateway-kill,gateway-pause,gateway-wipe
AT_LINKS := --hostile "" --faults slow,dark,cut

test-planted-bugs: checker ## the check catches gateways and queries that break a safety rule
	cargo build --release --locked -p quorate --features sabotage
	mkdir -p target/sabotage && mv target/release/quorate target/sabotage/
	$(IN_TURN) build
	$(call CATCH,RecordBeforeSending,an aborted or refused|Rollback succeeds,$(AT_GATEWAYS))
	$(call CATCH,OnlyOpenTransactionsWrite,an aborted or refused|transactions are strictly serializable,$(AT_GATEWAYS))
	$(call CATCH,QueriesPassABarrier,a current read reflects|once a current read,$(AT_LINKS))
	$(call CATCH,QueriesAwaitLaggingGroups,a current read reflects|once a current read,$(AT_LINKS))
	rm -r target/sabotage

test-console: build install-console
	node --test --test-reporter spec tests/console/console.test.js

test-chart: build ## the Helm chart's commands, in namespaces; needs helm and Python's yaml
	helm lint --strict deploy/chart --set region=a,image=b
	tests/chart.py

test-clients: build
	tests/clients/run

test-mail: build mail-server
	cd examples/mail && $(IN_MEMORY) go test -count=1 -parallel=16 -timeout=5m .

# No sanitizer: the code under test has no `unsafe`.
FUZZ_SECONDS ?= 1200
.PHONY: fuzz
fuzz: ## not part of CI; needs cargo-fuzz and a nightly compiler (fuzz/README.md)
	mkdir -p fuzz/corpus && cp -r fuzz/regressions/* fuzz/corpus/
	for target in $(basename $(notdir $(wildcard fuzz/fuzz_targets/*.rs))); do \
		cargo +nightly fuzz run -s none -a $$target -- -max_total_time=$(FUZZ_SECONDS) -len_control=0 -timeout=20 || exit; \
	done

.PHONY: test-upgrade
test-upgrade: build checker ## upgrade a cluster of the last release under load; name its binary as OLD=PATH
	tests/upgrade.py $(OLD)

.PHONY: compare
compare: fast ## this commit beside other stores: 90 minutes, as root (compare/README.md)
	compare/run.sh
