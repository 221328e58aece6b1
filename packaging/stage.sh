# Shared by build-deb and build-rpm, whose arguments it reads: lays out under $root the files that both packages have.
# It also sets $folder, $version, $summary, $description, and $scratch for the caller's own files.
source=$(realpath "$(dirname "$0")/..")
program=$(realpath --canonicalize-missing "${1:-$source/target/release/sixfold}")
folder=$(realpath --canonicalize-missing "${2:-$source/target}")
[ $# -gt 0 ] || (cd "$source" && cargo build --locked --release --target-dir target -p sixfold)
mkdir -p "$folder"

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
root=$scratch/root
umask 022

# A package replaces another only if its version is higher, so the version ends with the time of the build.
version=$("$program" --version | cut -d' ' -f2)
version+=+$(date --utc --date "@${SOURCE_DATE_EPOCH:-$EPOCHSECONDS}" +%Y%m%d.%H%M%S)
# shellcheck disable=SC2034 # The callers use these.
summary="shared file store for machines that write to the same files" \
  description="Sixfold keeps every file on six servers, any four of which can read it.
This package has the server, the mount and the administrator's tools."

# Usage: put PATH [MODE] < CONTENTS
put() { install -D -m "${2:-644}" /dev/stdin "$root/$1"; }

# Usage: copy FOLDER FILE...
copy() { install -D -m 644 -t "$root/$1" "${@:2}"; }

stage_program() {
  install -D --strip "$program" "$root/usr/bin/sixfold"
  install -d "$root/etc/sixfold" "$root/usr/sbin"
  ln -s ../bin/sixfold "$root/usr/sbin/mount.sixfold"
  # A remount of a volume that is not in fstab goes by the type that the kernel shows.
  ln -s ../bin/sixfold "$root/usr/sbin/mount.fuse.sixfold"
  "$program" completions bash | put usr/share/bash-completion/completions/sixfold
  "$program" completions fish | put usr/share/fish/vendor_completions.d/sixfold.fish
}

stage_settings() {
  put usr/lib/sixfold/after-install 755 <"$source/packaging/after-install"
  copy usr/lib/systemd/system "$source"/packaging/*.{service,target}
  copy usr/lib/sysctl.d "$source/packaging/60-sixfold.conf"
  # The settings under fs.fuse exist only once the module is loaded.
  echo fuse | put usr/lib/modules-load.d/sixfold.conf
  put etc/logrotate.d/sixfold <<END
/var/log/sixfold-mount.log {
  weekly
  rotate 4
  compress
  copytruncate
  missingok
}
END
}

stage_manual() {
  local manual=usr/share/doc/sixfold part
  copy $manual "$source"/*.md
  for part in docs docs/design deploy/monitoring; do copy $manual/$part "$source/$part"/*.*; done
  copy $manual/examples "$source/packaging/mnt-studio.mount"
  put $manual/copyright <"$source/LICENSE"
  # A link to what only the source has becomes its words and its path.
  find "$root/$manual" -name '*.md' -exec sed -E -i \
    's,\[([^]]*)\]\((\.\./)*((crates|journal|packaging|results|scripts|testing)(/[^)#]*)?)(#[^)]*)?\),\1 (`\3` in the source),g' {} +
  "$program" manpages "$root/usr/share/man/man1"
  gzip -9 --no-name "$root"/usr/share/man/man1/*
}

stage_program
stage_settings
stage_manual
