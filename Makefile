# Everything builds with --release, because RocksDB compiles once for each Cargo profile.
export PATH := $(or $(CARGO_HOME),$(HOME)/.cargo)/bin:$(PATH)
CARGO_FLAGS := --release --locked

.PHONY: build test demo tools

# Leaves the binary at target/release/flotilla.
build: tools
	cargo build $(CARGO_FLAGS) --package flotilla

test: tools
	cargo fmt --all --check
	cargo clippy $(CARGO_FLAGS) --workspace --all-targets -- --deny warnings
	cargo test $(CARGO_FLAGS) --workspace --no-fail-fast

# Starts three nodes, uses a chat room, kills its leader, and cleans up.
demo: build
	scripts/demo.sh

tools:
	@scripts/install-tools.sh
