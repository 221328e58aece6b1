# Shared by ./quickstart, ./check, scripts/lint and .ci/run: installs what is missing if it may, and names it if not.

fail() {
  printf '%s: %s\n' "${0##*/}" "$*" >&2
  exit 1
}

has() { command -v "$1" >/dev/null; }

is_root() { [ "$(id -u)" = 0 ]; }

# Runs a command as root, unless that would need a password.
as_root() { if is_root; then "$@"; else has sudo && sudo --non-interactive "$@"; fi; }

install_packages() {
  echo "Installing $*." >&2
  if ! { has apt-get && as_root apt-get update -qq &&
    as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends "$@"; } >&2; then
    fail "some programs are missing. On Debian: sudo apt-get install $*"
  fi
}

# Usage: need PROGRAM DEBIAN-PACKAGE...
need() { has "$1" || install_packages "${@:2}"; }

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
  is_root || has sudo || fail "only root can mount. Run this as root, or install sudo"
  [ -e /dev/fuse ] || as_root modprobe fuse 2>/dev/null ||
    fail "/dev/fuse is missing. Run 'sudo modprobe fuse', or start the container with --device /dev/fuse --cap-add SYS_ADMIN --cap-add SYS_PTRACE --cap-add DAC_READ_SEARCH"
}

need_test_programs() {
  local pair missing=()
  # An ordinary user's path lacks mkfs and ip.
  PATH=$PATH:/usr/sbin:/sbin
  # Each is a program, with its Debian package if that has another name.
  for pair in dpkg-deb:dpkg eu-stack:elfutils fio fusermount3:fuse3 git ip:iproute2 make mkfs.ext4:e2fsprogs mkfs.xfs:xfsprogs mount \
    prometheus ps:procps python3 rpmbuild:rpm rsync script:bsdutils setfacl:acl setfattr:attr sqlite3 strace strip:binutils tmux \
    unshare:util-linux useradd:passwd xz:xz-utils nfs-cp:libnfs-utils smbclient; do
    has "${pair%:*}" || missing+=("${pair#*:}")
  done
  [ ${#missing[@]} = 0 ] || install_packages "${missing[@]}"
  # Where these get installed, Debian also starts them.
  need smbd samba samba-vfs-modules
  need ganesha.nfsd nfs-ganesha nfs-ganesha-vfs
  # Until Debian 13, it came with Prometheus.
  need promtool promtool
}

# Usage: need_crate NAME VERSION. To optimize such a tool would take far longer than all its work here.
need_crate() {
  PATH=$PATH:$PWD/target/tools/bin
  has "$1" || cargo install --locked --debug --root target/tools "$1@$2"
}

# Their versions are fixed, since each release finds new faults.
need_python_linters() {
  local folder=$PWD/target/tools/python
  need python3 python3
  if ! cmp --silent scripts/linters.txt "$folder/linters.txt"; then
    python3 -c 'import ensurepip' 2>/dev/null || install_packages python3-venv
    python3 -m venv "$folder"
    "$folder/bin/pip" install --quiet --disable-pip-version-check --requirement scripts/linters.txt
    cp scripts/linters.txt "$folder"
  fi
  PATH=$folder/bin:$PATH
}
