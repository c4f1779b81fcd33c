# Everything builds with --release, because the simulator and the cluster tests are too slow without it.
export PATH := $(or $(CARGO_HOME),$(HOME)/.cargo)/bin:$(PATH)
CARGO_FLAGS := --release --locked

DURATION := 1h

# Each stage of `make test` fails after this long, so that a hang cannot hold the suite. A small machine may need more.
STAGE_LIMIT := 30m
stage = scripts/within.sh $(STAGE_LIMIT)

.PHONY: drills build test sim planted test-clients stubs fixtures test-faults known-stalls long-checks faults client-faults drivers faults-tool bench fuzz demo audit tools

# Leaves the binary at target/release/flotilla.
build: tools
	cargo build $(CARGO_FLAGS) --package flotilla

test: tools
	@$(stage) scripts/install-tools.sh browser
	$(stage) cargo fmt --all --check
	$(stage) faults/planted/check.sh
	$(stage) scripts/known-issues.sh
	$(stage) cargo clippy $(CARGO_FLAGS) --workspace --all-targets -- --deny warnings
	$(stage) cargo check $(CARGO_FLAGS) --manifest-path fuzz/Cargo.toml --target-dir target --all-targets
	$(stage) cargo test $(CARGO_FLAGS) --workspace --no-run
	$(stage) cargo test $(CARGO_FLAGS) --workspace --no-fail-fast
	@if command -v promtool >/dev/null; then $(stage) promtool test rules deploy/alerts.test.yml; \
	 else echo "Not running the alert rules' tests, which need Prometheus's promtool."; fi
	$(stage) $(MAKE) build drivers faults-tool
	$(MAKE) test-clients
	$(MAKE) test-faults

# Runs the simulator over many seeds, on every core: see docs/simulator.md.
sim: tools
	cargo run $(CARGO_FLAGS) --package flotilla-sim -- run --seeds $(or $(SEEDS),100000)

# Plants known bugs in a copy of the tree, and fails unless the simulator or a named test catches each.
planted: tools target/venv/installed
	faults/planted/run.sh

# The Go and Python clients and the example, against real nodes.
test-clients: export FLOTILLA_BIN := $(CURDIR)/target/release/flotilla
test-clients: build target/venv/installed
	! gofmt -l clients/go benchmarks/peers | grep .
	$(stage) go -C clients/go vet ./...
	$(stage) go -C clients/go test -count 1 ./...
	cd clients/python && ../../$(stage) ../../target/venv/bin/mypy --cache-dir ../../target/mypy flotilla
	$(stage) target/venv/bin/python -B -m unittest discover clients/python/tests
	$(stage) target/venv/bin/python -B -m unittest discover examples/chat

target/venv/installed: clients/python/pyproject.toml
	@scripts/install-tools.sh clients
	python3 -m venv target/venv
	target/venv/bin/pip install --quiet --disable-pip-version-check --editable 'clients/python[check]'
	touch $@

# Regenerates the committed Go and Python stubs, after a change under proto/. Needs protoc.
stubs:
	go -C clients/go generate ./...
	go -C faults generate ./...
	protoc -I proto --python_out=clients/python --pyi_out=clients/python flotilla/v1/store.proto

# Regenerates the fixtures of the current formats, after a change to one: see docs/formats.md.
fixtures: build
	crates/cli/tests/fixtures/make.sh target/release/flotilla crates/cli/tests/fixtures/v4
	UPDATE_EXPECT=1 cargo test $(CARGO_FLAGS) --workspace --lib --test shard -- keep_their_bytes keeps_its_bytes

# The judge's own tests, and then the runs in faults/runs.txt, side by side. MATCH=churn makes only those that name it.
test-faults: build faults-tool drivers
	! gofmt -l faults | grep .
	$(stage) go -C faults vet ./...
	$(stage) go -C faults test ./...
	target/release/faults suite -limit $(STAGE_LIMIT) -match '$(MATCH)' -- $(CLIENTS)

# The runs for known issues that need too many minutes or cores for `make test`. Most need the cores to be busy.
known-stalls: run := target/release/faults run -seed 1 -sometimes
known-stalls: build faults-tool
	$(run) -nodes 3 -shards 400 -rooms 256 -rate 40000 -only power-loss-all,rolling-restart,crawling-link -heals-late -known-issue "A catch-up beside a busy disk may last as long as the load"
	$(run) -nodes 3 -shards 40000 -memory '2 GiB' -bulky -rooms 256 -rate 50000 -only pause-as-another-returns -known-issue "A large node that has just returned is slow to stand in"
	$(run) -nodes 3 -shards 400 -rooms 256 -rate 40000 -only slow-applier -known-issue "Slow reads beside a dead node delay writes"
	$(run) -nodes 30 -shards 4000 -rate 15000 -only kill-all,power-loss-all -known-issue "A restart of every node uses most of the 5 s"
	$(run) -nodes 3 -shards 400 -rate 40000 -only power-loss-all,rolling-restart,crawling-link -known-issue "Writes have resumed late for no known reason"
	cargo test $(CARGO_FLAGS) --package flotilla --test cluster -- --ignored max_ages::
	cargo test $(CARGO_FLAGS) --package flotilla --test cluster -- --ignored surge::

# What no other check draws, and `make test` cannot afford: see docs/testing.md. The last needs root.
long-checks: build faults-tool
	cargo test $(CARGO_FLAGS) --package flotilla-engine --test engine -- --ignored threads::
	cargo test $(CARGO_FLAGS) --package flotilla --test cluster -- --ignored --test-threads 1 little_memory:: tired_operator::
	target/release/faults cuts

# Attacks real clusters under load and checks every promise: see faults/README.md.
faults: build faults-tool
	target/release/faults run -duration $(DURATION) $(if $(SEED),-seed $(SEED)) $(FAULT_FLAGS)

# Runs the same faults against every shipped client: see faults/README.md.
client-faults: build faults-tool drivers
	target/release/faults clients $(CLIENTS) $(FAULT_FLAGS)

CLIENTS := -command-line command=target/release/flotilla \
  -driver rust=target/release/examples/driver -driver go=target/release/go-driver \
  -driver 'python=target/venv/bin/python -B clients/python/tests/driver.py blocking' \
  -driver 'asyncio=target/venv/bin/python -B clients/python/tests/driver.py asyncio'

drivers: tools target/venv/installed
	cargo build $(CARGO_FLAGS) --package flotilla --package flotilla-client --example driver
	go -C clients/go build -o ../../target/release/go-driver ./internal/driver

# Times failover, restarts, catch-up and overload: see docs/resilience.md.
drills: build faults-tool
	python3 benchmarks/drills $(DRILLS)

faults-tool:
	@scripts/install-tools.sh faults
	CGO_ENABLED=0 go -C faults build -o ../target/release/faults ./cmd/faults

# Measures Flotilla, its baseline, Dragonboat and etcd in turn: see benchmarks/compare/README.md.
bench: build
	@scripts/install-tools.sh clients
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
