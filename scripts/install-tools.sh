#!/usr/bin/env bash
# Installs what the build lacks, or says what to install. Does nothing if all is there.
# With the argument `faults`, it sees to what the fault runs need as well, with `browser` to what
# the tests of the console and of clocks need, with `clients` to Go and Python, with `javascript` to npm, with `jvm` to Java and Maven,
# with `rivals` to what the comparison needs,
# with `s3` to the server that backups are tested against, with `helm` to Helm, with `release` to what a profile-guided build and its
# packages need, and with `containers` to what their check needs.
set -euo pipefail
cd "$(dirname "$0")/.."

rust_version=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)

have() { command -v "$1" >/dev/null; }

purpose=${1:-}
needs_go() { [[ $purpose == faults || $purpose == clients || $purpose == rivals ]]; }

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
[[ $purpose != javascript ]] || have npm || packages+=(npm)
if [[ $purpose == release ]]; then
  python3 -c 'import ensurepip' 2>/dev/null || packages+=(python3-venv)
  have dpkg-shlibdeps || packages+=(dpkg-dev)
fi
if [[ $purpose == containers ]]; then
  have mmdebstrap || packages+=(mmdebstrap)
  have systemd-nspawn || packages+=(systemd-container)
  have jq || packages+=(jq)
  have man || packages+=(man-db)
fi
! needs_go || have go || packages+=(golang-go)
if [[ $purpose == rivals ]]; then
  have python3 || packages+=(python3)
  have strace || packages+=(strace)
fi
if [[ $purpose == rivals || $purpose == jvm ]]; then
  have javac || packages+=(default-jdk-headless)
  have mvn || packages+=(maven)
fi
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

# Takes a program, and the package that has it. Debian has neither of these.
from_conda_forge() {
  local conda
  [[ ! -x target/$purpose/bin/$1 ]] && ! have "$1" || return 0
  conda=$(command -v micromamba || command -v mamba || command -v conda) ||
    fail "Put $1 on the PATH. Or install micromamba or conda, and $2 will be fetched from conda-forge."
  echo "Installing $2 into target/$purpose" >&2
  "$conda" create --quiet --yes --prefix "$PWD/target/$purpose" --override-channels --channel conda-forge "$2"
}

[[ $purpose != s3 ]] || from_conda_forge minio minio-server
[[ $purpose != helm ]] || from_conda_forge helm kubernetes-helm

if [[ $purpose == release && ! -x ${LLVM_PROFDATA:-$(rustc --print target-libdir)/../bin/llvm-profdata} ]]; then
  rustup component add llvm-tools ||
    fail "Install llvm-profdata: rustup component add llvm-tools" \
      "Without rustup, set LLVM_PROFDATA to the path of one from $(rustc -vV | grep LLVM)."
fi
