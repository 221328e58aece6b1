# Shared by ./quickstart, ./check and .ci/run: installs what is missing if it may, and names it if not.

fail() {
  printf '%s: %s\n' "${0##*/}" "$*" >&2
  exit 1
}

has() { command -v "$1" >/dev/null; }

is_root() { [ "$(id -u)" = 0 ]; }

# Runs a command as root, unless that would need a password.
as_root() { if is_root; then "$@"; else has sudo && sudo --non-interactive "$@"; fi; }

# Usage: need PROGRAM DEBIAN-PACKAGE...
need() {
  local program=$1
  shift
  has "$program" && return
  echo "Installing $*, for $program." >&2
  has apt-get && as_root apt-get update -qq >&2 &&
    as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends "$@" >&2 ||
    fail "$program is missing. On Debian: sudo apt-get install $*"
}

need_rust() {
  local oldest=1.95 found
  PATH=$PATH:${CARGO_HOME:-$HOME/.cargo}/bin
  has cargo || fail "Rust is missing. Install it from https://rustup.rs"
  found=$(rustc --version | cut -d' ' -f2)
  printf '%s\n' "$oldest" "$found" | sort --check=quiet --version-sort ||
    fail "this is Rust $found, and Sixfold needs $oldest or later. Run: rustup update"
  need cc gcc libc6-dev
}

need_fuse() {
  is_root || need fusermount3 fuse3
  [ -e /dev/fuse ] || as_root modprobe fuse 2>/dev/null ||
    fail "/dev/fuse is missing. Run 'sudo modprobe fuse', or start the container with --device /dev/fuse --cap-add SYS_ADMIN"
  [ -w /dev/fuse ] || fail "you may not use /dev/fuse. Run this as root, or: sudo chmod 666 /dev/fuse"
}
