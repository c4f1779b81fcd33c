#!/usr/bin/env bash
# Installs what the build lacks, or says what to install. Does nothing if all is there.
# With the argument `faults`, it sees to what the fault runs need as well, with `browser` to what
# the tests of the console and of clocks need, and with `clients` to Go and Python.
set -euo pipefail
cd "$(dirname "$0")/.."

rust_version=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)

have() { command -v "$1" >/dev/null; }

purpose=${1:-}
needs_go() { [[ $purpose == faults || $purpose == clients ]]; }

fail() {
  printf '%s\n' "$@" >&2
  exit 1
}

have_faketime() { compgen -G '/usr/lib/*/faketime' >/dev/null; }

have_rust() {
  local found
  found=$(rustc --version 2>/dev/null | cut -d' ' -f2) || return 1
  printf '%s\n' "$rust_version" "$found" | sort --version-sort --check=quiet
}

# Any Go since 1.21 fetches the version that a module asks for.
have_go() { go -C faults list -m >/dev/null 2>&1; }

install_packages() {
  local root=()
  ((EUID == 0)) || root=(sudo)
  echo "Installing $*" >&2
  "${root[@]}" apt-get update -qq &&
    "${root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends "$@"
}

install_rust() {
  echo "Installing Rust $rust_version" >&2
  if have rustup; then
    # For this directory only: other projects keep the toolchain that they have.
    rustup toolchain install "$rust_version" --profile minimal && rustup override set "$rust_version"
  else
    curl --proto '=https' --tlsv1.2 -sSf https://sh.rustup.rs |
      sh -s -- -y --no-modify-path --profile minimal --default-toolchain "$rust_version"
  fi
}

packages=()
have cc || packages+=(gcc libc6-dev)
have rsync || packages+=(rsync) # Tests restore directories with it.
have_rust || have rustup || have curl || packages+=(curl ca-certificates)
[[ ${1:-} != browser ]] || have "${CHROMIUM:-chromium}" || packages+=(chromium fonts-inter)
[[ ${1:-} != browser ]] || have_faketime || packages+=(libfaketime)
[[ ${1:-} != clients ]] || python3 -c 'import ensurepip' 2>/dev/null || packages+=(python3-venv)
! needs_go || have go || packages+=(golang-go)
if [[ ${1:-} == faults ]]; then
  if ((EUID == 0)); then # Only root can run the faults that use these.
    have nft || packages+=(nftables)
    have ip || packages+=(iproute2)
    have mkfs.ext4 || packages+=(e2fsprogs)
    have_faketime || packages+=(libfaketime)
  fi
fi
if ((${#packages[@]} > 0)); then
  install_packages "${packages[@]}" ||
    fail "Some packages are missing. On Debian, as root: apt-get install ${packages[*]}"
fi

have_rust || install_rust || true
have_rust || fail "Install Rust $rust_version or later: see https://rustup.rs"

if ! { cargo fmt --version && cargo clippy --version; } >/dev/null 2>&1; then
  rustup component add rustfmt clippy || fail "Install rustfmt and clippy: rustup component add rustfmt clippy"
fi

! needs_go || have_go || fail "Install Go 1.21 or later: see https://go.dev/dl"
