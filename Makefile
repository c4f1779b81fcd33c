export PATH := $(or $(CARGO_HOME),$(HOME)/.cargo)/bin:$(PATH)
CARGO_FLAGS := --release --locked
# The tests and the simulator are optimised too, and stop at an overflow or a failed debug assertion.
CHECKED := --profile checked --locked

DURATION := 1h

# Each stage of `make test` fails after this long, so that a hang cannot hold the suite. A small machine may need more.
STAGE_LIMIT := 30m
stage = scripts/within.sh $(STAGE_LIMIT)
# Runs stages side by side. Each one's output is printed whole, when it ends.
together = $(stage) $(MAKE) --jobs --keep-going --output-sync=target --no-print-directory

# Cargo runs one command at a time in a directory. So `make test` gives the binary, whose features differ from the
# tests', a directory of its own, and likewise clippy.
FLOTILLA_BUILD_DIR ?= target
deliver = $(if $(filter target,$(FLOTILLA_BUILD_DIR)),,install -D $(FLOTILLA_BUILD_DIR)/release/$1 target/release/$1)

.PHONY: check-chart lint-bindings build-jvm test-jvm quick quick-tests compile compile-tests lint-rust install-s3 install-browser test-go test-python test-node build-node node-package test-chat
.PHONY: drills build release check-release test lint sim planted test-clients test-gateway conformance-scripts test-benchmarks check-peers check-kafka check-floor check-compare stubs fixtures test-faults known-stalls long-checks check-upgrade faults client-faults drivers faults-tool bench bench-operations compare fuzz demo audit tools

# Leaves the binary at target/release/flotilla.
build: compile
	@$(call deliver,flotilla)

compile: tools
	cargo build $(CARGO_FLAGS) --target-dir $(FLOTILLA_BUILD_DIR) --package flotilla

# A faster binary, optimised by a profile of real clusters, and its packages, in target/dist. It needs four cores and Python.
release: tools
	@scripts/install-tools.sh release
	scripts/build-release.sh
	scripts/package.sh target/pgo/flotilla

# Installs each thing that `make release` has left, outside the checkout, and runs the main job with it. It needs root.
check-release:
	@for purpose in clients javascript jvm containers; do scripts/install-tools.sh $$purpose || exit; done
	scripts/check-release.sh

# Nothing runs beside the Rust tests or the fault runs, which time what they see. Only one apt-get can run at once.
test: export FLOTILLA_BUILD_DIR := target/binary
test: tools
	@for purpose in browser clients javascript rivals faults helm; do $(stage) scripts/install-tools.sh $$purpose || exit; done
	$(stage) cargo fmt --all --check
	$(stage) faults/planted/check.sh
	$(stage) scripts/known-issues.sh
	$(together) compile-tests compile lint-rust lint build-node build-jvm lint-bindings install-s3 faults-tool check-peers check-kafka check-chart
	$(stage) cargo test $(CHECKED) --workspace --no-fail-fast
	@if command -v promtool >/dev/null; then $(stage) promtool test rules deploy/alerts.test.yml; \
	 else echo "Not running the alert rules' tests, which need Prometheus's promtool."; fi
	$(stage) $(MAKE) build drivers
	$(together) test-clients test-gateway check-floor check-compare
	$(MAKE) test-faults

# What is worth running before each commit: the lints, the unit tests, the transcripts and a few seeds. It starts no cluster.
quick: tools
	cargo fmt --all --check
	faults/planted/check.sh
	scripts/known-issues.sh
	$(together) lint lint-rust quick-tests

# Without LTO and incrementally, in a directory of their own, so that they do not undo what `make test` has built.
quick-tests: export CARGO_PROFILE_CHECKED_LTO := off
quick-tests: export CARGO_PROFILE_CHECKED_DEBUG := false
quick-tests: export CARGO_PROFILE_CHECKED_INCREMENTAL := true
quick-tests:
	cargo test $(CHECKED) --target-dir target/quick --workspace --lib --bins --test transcripts
	cargo test $(CHECKED) --target-dir target/quick --workspace --test stories -- a_few_seeds_of_each_family

compile-tests: tools
	cargo test $(CHECKED) --workspace --no-run

lint-rust: tools
	cargo clippy $(CARGO_FLAGS) --target-dir target/lint --workspace --all-targets -- --deny warnings
	cargo check $(CARGO_FLAGS) --target-dir target/lint --manifest-path fuzz/Cargo.toml --all-targets

install-s3 install-browser: install-%: tools
	@scripts/install-tools.sh $*

# Lints all Python and the chat's and the gateway's JavaScript, type-checks what is not a test, and follows the documents' links.
lint: target/venv/installed target/js/installed conformance-scripts
	target/venv/bin/ruff check --no-cache --quiet .
	target/venv/bin/mypy
	NODE_PATH=target/js/node_modules target/js/node_modules/.bin/eslint --config examples/chat/eslint.config.cjs examples/chat crates/gateway/conformance scripts/release-checks
	target/js/node_modules/.bin/tsc --project examples/chat
	target/js/node_modules/.bin/tsc --project target/conformance/scripts
	target/venv/bin/python -B scripts/check_links.py

# Runs the simulator over many seeds, on every core: see docs/internals/simulator.md.
sim: tools
	cargo run $(CHECKED) --package flotilla-sim -- run --seeds $(or $(SEEDS),100000)
	cargo run $(CHECKED) --package flotilla-sim -- run --first 1000000000000 --seeds $(or $(SEEDS),10000)
	cargo run $(CHECKED) --package flotilla-sim -- run --first 4000016000000 --seeds $(or $(SEEDS),3000)
	cargo run $(CHECKED) --package flotilla-sim -- run --first 4000034000000 --seeds $(or $(SEEDS),3000)
	cargo run $(CHECKED) --package flotilla-sim -- run --first 4000050000000 --seeds $(or $(SEEDS),3000)
	cargo run $(CHECKED) --package flotilla-sim -- run --first 4000080000000 --seeds $(or $(SEEDS),3000)
	cargo run $(CHECKED) --package flotilla-sim -- run --first 4000062000000 --seeds $(or $(SEEDS),3000)
	cargo run $(CHECKED) --package flotilla-sim -- run --first 4000170000000 --seeds $(or $(SEEDS),3000)

# Plants known bugs in a copy of the tree, and fails unless the simulator or a named test catches each.
planted: tools target/venv/installed
	faults/planted/run.sh

# The Go, Python, Node and JVM clients, the examples and the README's commands, against real nodes.
test-clients: test-go test-python test-node test-jvm test-chat
test-go test-python test-chat: install-browser
test-go test-python test-node test-jvm test-chat test-gateway: export FLOTILLA_BIN := $(CURDIR)/target/release/flotilla

test-go: build
	@scripts/install-tools.sh clients
	! gofmt -l clients/go | grep .
	$(stage) go -C clients/go vet ./...
	$(stage) go -C clients/go test -count 1 ./...

test-python: build target/venv/installed
	cd clients/python && ../../$(stage) ../../target/venv/bin/mypy --cache-dir ../../target/mypy flotilla
	$(stage) target/venv/bin/python -B -m unittest discover clients/python/tests

lint-bindings: tools
	cargo fmt --manifest-path clients/bindings/Cargo.toml --all --check
	cargo clippy $(CARGO_FLAGS) --manifest-path clients/bindings/Cargo.toml --target-dir target/bindings -- --deny warnings

test-jvm: build build-jvm lint-bindings
	cd clients/jvm && ../../$(stage) mvn --batch-mode surefire:test

# Compiling the Java runs Error Prone on it.
build-jvm: tools
	@scripts/install-tools.sh jvm
	clients/jvm/build.sh

test-node: build build-node lint-bindings
	cd target/node/package && ../node_modules/.bin/eslint .
	$(stage) node --test --test-timeout 300000 target/node/package/test/*.test.mjs

# Compiling the TypeScript checks its types.
build-node: tools target/node/installed
	clients/node/build.sh

# Leaves the npm package, with the addon for this machine, in target/node.
node-package: build-node
	cd target/node && npm pack --loglevel error ./package

test-chat: build target/venv/installed
	$(stage) target/venv/bin/python -B -m unittest discover examples/chat
	$(stage) target/venv/bin/python -B -m unittest discover examples/search
	$(stage) target/venv/bin/python -B -m unittest discover examples/inbox
	$(stage) target/venv/bin/python -B scripts/check_readme.py

# The Durable Streams protocol's own suite and client, against real gateways.
test-gateway: build conformance-scripts
	$(stage) target/conformance/node_modules/.bin/vitest run --root target/conformance/scripts

# They are run from a copy, since Node looks for packages only above a script.
conformance-scripts: target/conformance/installed
	rsync --archive --delete crates/gateway/conformance/ target/conformance/scripts

# Checks the comparison's own code. It starts no store.
test-benchmarks:
	@scripts/install-tools.sh rivals
	$(stage) $(MAKE) --jobs 4 check-peers check-kafka check-floor check-compare

check-chart:
	@scripts/install-tools.sh helm
	scripts/check-chart.sh

check-peers:
	! gofmt -l benchmarks | grep .
	go -C benchmarks/peers vet .
	go -C benchmarks/peers test .
	go -C benchmarks/gateway vet .

check-kafka:
	benchmarks/peers/kafka/build.sh

check-floor:
	go -C benchmarks/floor vet .
	go -C benchmarks/floor test .

check-compare:
	python3 -B -m unittest discover benchmarks/compare

target/venv/installed: clients/python/pyproject.toml
	@scripts/install-tools.sh clients
	python3 -m venv target/venv
	target/venv/bin/pip install --quiet --disable-pip-version-check --editable 'clients/python[check]'
	touch $@

target/js/installed: examples/chat/package.json examples/chat/package-lock.json
target/conformance/installed: crates/gateway/conformance/package.json crates/gateway/conformance/package-lock.json
target/node/installed: clients/node/package.json clients/node/package-lock.json
target/js/installed target/conformance/installed target/node/installed:
	@scripts/install-tools.sh javascript
	mkdir -p $(@D) && cp $^ $(@D)
	cd $(@D) && npm ci --loglevel error --ignore-scripts --no-audit --no-fund
	touch $@

# Regenerates the committed Go and Python stubs, after a change under proto/. Needs protoc.
stubs:
	go -C clients/go generate ./...
	go -C faults generate ./...
	protoc -I proto --python_out=clients/python --pyi_out=clients/python flotilla/v1/store.proto flotilla/v1/subscribe.proto flotilla/v1/feed.proto flotilla/v1/groups.proto

# Regenerates the fixtures of the newest format, which is not released, after a change to it: see docs/internals/formats.md.
fixtures: build
	crates/cli/tests/fixtures/make.sh target/release/flotilla crates/cli/tests/fixtures/v8
	UPDATE_EXPECT=1 cargo test $(CHECKED) --workspace --lib --test shard -- keep_their_bytes keeps_its_bytes

# The judge's own tests, and then the runs in faults/runs.txt, side by side. MATCH=churn makes only those that name it.
test-faults: build faults-tool drivers
	! gofmt -l faults | grep .
	$(stage) go -C faults vet ./...
	$(stage) go -C faults test ./...
	target/release/faults suite -limit $(STAGE_LIMIT) -match '$(MATCH)' -- $(CLIENTS)

# The runs for known issues that need too many minutes or cores for `make test`. Most need the cores to be busy.
known-stalls: run := target/release/faults run -seed 1 -sometimes
known-stalls: clients := target/release/faults clients -hold 7s -sometimes
known-stalls: build faults-tool drivers
	$(run) -nodes 3 -shards 400 -rooms 256 -rate 40000 -only power-loss-all,rolling-restart,crawling-link -heals-late -known-issue "slow-replay" -up-to 9s
	$(run) -nodes 3 -shards 400 -rooms 256 -rate 40000 -stamp-dir -only power-loss-all,rolling-restart,crawling-link -heals-late -known-issue "slow-replay" -up-to 9s
	$(run) -nodes 3 -shards 40000 -memory '2 GiB' -bulky -rooms 256 -rate 50000 -only pause-as-another-returns -known-issue "large-node-returns" -up-to 9s
	target/release/faults run -seed 1 -nodes 3 -shards 400 -rooms 256 -rate 40000 -only slow-applier
	$(run) -nodes 30 -shards 4000 -rate 15000 -only kill-all,power-loss-all -known-issue "restart-of-all" -up-to 10s
	$(run) -nodes 30 -shards 4000 -rate 15000 -stamp-dir -only kill-all,power-loss-all -known-issue "restart-of-all" -up-to 10s
	$(run) -nodes 3 -shards 400 -rate 40000 -only power-loss-all,rolling-restart,crawling-link -known-issue "unexplained-delays" -up-to 13s
	$(run) -nodes 3 -shards 400 -rate 40000 -stamp-dir -only power-loss-all,rolling-restart,crawling-link -known-issue "unexplained-delays" -up-to 13s
	$(run) -seed 272753929 -nodes 3 -rooms 6 -rate 1500 -large -only long-slow-disk-beside-dead -known-issue "slow-disk-beside-dead" -up-to 39s
	$(run) -seed 637125996 -nodes 3 -rooms 6 -rate 1500 -large -only sluggish-majority -known-issue "slow-disk-beside-dead" -up-to 10s
	$(run) -seed 92396768 -stamp-dir -rooms 6 -rate 1500 -large -only rolled-back-majority -known-issue "catch-up-first" -up-to 13s
	taskset -c 0 $(run) -seed 835467426 -duration 150s -rooms 8 -rate 2000 -feeds -only stutter-beside-dead,power-loss -known-issue "subscriber-told-late" -tells-late -up-to 8s
	$(clients) $(CLIENTS) -only slow-balancer -known-issue "slow-balancer" -up-to 9s
	taskset -c 0 $(clients) $(LIBRARIES) -parallel 5 -only silent-rack,start-in-silent-rack,cut-from-most,cut-and-isolated,balancer-and-pause -known-issue "starved-client" -up-to 10s
	$(clients) $(CLIENTS) -hold 40s -only lossy-node,lossy-node-followed -known-issue "lossy-client-link" -up-to 9s
	$(clients) $(CLIENTS) -only large-and-hiccup -known-issue "large-write-restarts" -large-times-out -up-to 11s
	cargo test $(CHECKED) --package flotilla --test cluster -- --ignored max_ages::
	cargo test $(CHECKED) --package flotilla --test cluster -- --ignored --test-threads 1 surge::
	$(clients) $(foreach n,1 2 3 4 5 6,-driver rust$n=target/release/examples/driver) -only narrow-link-and-cut -known-issue "last-slow-link" -up-to 10s

# What no other check draws, and `make test` cannot afford: see docs/internals/testing.md. The last needs root.
long-checks: build faults-tool
	cargo test $(CHECKED) --package flotilla-engine --test engine -- --ignored threads::
	cargo test $(CHECKED) --package flotilla --test cluster -- --ignored --test-threads 1 little_memory:: tired_operator::
	cargo test $(CHECKED) --package flotilla-witness --test rule -- --ignored
	cargo test $(CHECKED) --package flotilla-multiraft --test log_only -- --ignored
	target/release/faults cuts

# Upgrades from the last release, and to a build with a further format, and back, under load and faults: see docs/internals/formats.md.
check-upgrade: tools
	scripts/check-upgrade.sh

# Attacks real clusters under load and checks every promise: see faults/README.md.
faults: build faults-tool
	target/release/faults run -duration $(DURATION) $(if $(SEED),-seed $(SEED)) $(FAULT_FLAGS)

# Runs the same faults against every shipped client: see faults/README.md.
client-faults: build faults-tool drivers
	target/release/faults clients $(CLIENTS) $(FAULT_FLAGS)

LIBRARIES := -driver rust=target/release/examples/driver -driver go=target/release/go-driver \
  -driver 'python=target/venv/bin/python -B clients/python/tests/driver.py blocking' \
  -driver 'asyncio=target/venv/bin/python -B clients/python/tests/driver.py asyncio' \
  -driver 'node=node target/node/package/test/driver.mjs' \
  -driver 'jvm=java -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -cp target/jvm/classes:target/jvm/test-classes flotilla.test.Driver'
CLIENTS := -command-line command=target/release/flotilla $(LIBRARIES)

drivers: tools target/venv/installed build-node build-jvm
	cargo build $(CARGO_FLAGS) --target-dir $(FLOTILLA_BUILD_DIR) --package flotilla --package flotilla-client --example driver
	@$(call deliver,examples/driver)
	go -C clients/go build -o ../../target/release/go-driver ./internal/driver
	go -C clients/go build -o ../../target/release/go-changes ./internal/changes

# Times failover, restarts, catch-up and overload: see docs/operating/resilience.md.
drills: build faults-tool
	python3 benchmarks/drills $(DRILLS)

faults-tool:
	@scripts/install-tools.sh faults
	CGO_ENABLED=0 go -C faults build -o ../target/release/faults ./cmd/faults

# Runs the main job in each of its shapes, and prints one table. AGAINST=8d480792,cassandra adds builds or peers: see benchmarks/README.md.
comma := ,
bench: build
	$(if $(findstring cassandra,$(AGAINST))$(findstring jetstream,$(AGAINST)),@scripts/install-tools.sh rivals)
	python3 benchmarks/compare/shapes.py --systems flotilla$(if $(AGAINST),$(comma)$(AGAINST)) $(BENCH_FLAGS)

# Times every feature through every client and the gateway, against its floor: see benchmarks/operations/README.md.
bench-operations: build target/venv/installed
	cargo build $(CARGO_FLAGS) --package flotilla --package flotilla-client --example timing
	go -C clients/go build -o ../../target/release/go-timing ./internal/timing
	target/venv/bin/python -B benchmarks/operations $(BENCH_FLAGS)

# Measures Flotilla, its first baseline and its rivals in turn, on plainer loads: see benchmarks/compare/README.md.
compare: build
	@scripts/install-tools.sh rivals
	python3 benchmarks/compare $(BENCH_FLAGS)

# Runs the fuzzers side by side, for DURATION each: see fuzz/README.md.
fuzz: DURATION := 10m
fuzz: tools
	fuzz/run.sh $(DURATION)

# Starts three nodes, uses a chat room, and kills its leader. In a terminal it then leaves the
# cluster up, with its console, for ten minutes.
demo: build
	scripts/demo.sh

# Checks every dependency against deny.toml. The advisories come last, as they need GitHub.
audit: tools
	@cargo deny --version >/dev/null 2>&1 || cargo install --locked cargo-deny
	cargo deny --locked check licenses bans sources
	cargo deny --locked check advisories

tools:
	@scripts/install-tools.sh
