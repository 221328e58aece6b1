//! What the kernel may cache, and what it is asked to do differently from its defaults.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, io};

use fuser::{FopenFlags, InitFlags, KernelConfig};
use sixfold_protocol::IO_BYTES_MAX;

use super::probes::{Behaviour, behaviour};

/// Reads and writes bypass the page cache, which nothing expires and which splits writes at page edges.
/// Mapped files and `sendfile` do use it, and only the end of a [lease](crate::pages) need empty it.
///
/// Parallel direct writes stay off. An `mmap` would wait for them with its process's memory locked, which they need.
pub(crate) const OPEN_FLAGS: FopenFlags = FopenFlags::FOPEN_DIRECT_IO.union(FopenFlags::FOPEN_KEEP_CACHE);

/// Without these the promises would not hold. Linux has had them all since 5.2.
const NEEDED: InitFlags = InitFlags::FUSE_EXPLICIT_INVAL_DATA
    .union(InitFlags::FUSE_POSIX_LOCKS)
    .union(InitFlags::FUSE_FLOCK_LOCKS)
    .union(InitFlags::FUSE_POSIX_ACL)
    .union(InitFlags::FUSE_DONT_MASK)
    .union(InitFlags::FUSE_MAX_PAGES);

/// Each of these saves requests or waiting, but for the last, which allows a shared `mmap`. `O_TRUNC` is left
/// to come as a `truncate` of its own, whose answer can tell the kernel what size the file has by then.
const WANTED: InitFlags = InitFlags::FUSE_PARALLEL_DIROPS
    .union(InitFlags::FUSE_HANDLE_KILLPRIV_V2)
    // A symlink's target never changes, and its id is never used again.
    .union(InitFlags::FUSE_CACHE_SYMLINKS)
    // Without this, `syncfs` does not wait for stores into mappings.
    .union(InitFlags::FUSE_HAS_SYNCFS)
    // Without this, a file handle ends with the kernel's node.
    .union(InitFlags::FUSE_EXPORT_SUPPORT)
    .union(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP);

/// The most pages of a caller's memory that one request holds. Linux has had the setting since 6.13.
pub(crate) static REQUEST_PAGES: LazyLock<u64> = LazyLock::new(|| {
    let limit = fs::read_to_string("/proc/sys/fs/fuse/max_pages_limit").unwrap_or_default();
    // A simulated kernel must not depend on the real one.
    limit.trim().parse().ok().filter(|_| !cfg!(test)).unwrap_or(256).min(pages_wanted())
});

/// Whether the kernel has agreed to shared mappings.
pub(super) static ALLOWS_STORES: AtomicBool = AtomicBool::new(false);

/// A call's buffers can take this many pages more than its bytes need.
const SPARE_PAGES: u64 = 2 * libc::UIO_MAXIOV as u64;

/// With so many, the kernel cuts no write that one log entry can hold. `fuser` reads at most 16 MiB.
fn pages_wanted() -> u64 {
    (IO_BYTES_MAX as u64 / page_bytes() + SPARE_PAGES).min((16 << 20) / page_bytes())
}

/// Whether the kernel may have cut a call after so many bytes. Each page of a request holds at least one.
pub(crate) fn may_fill_a_request(bytes: usize) -> bool {
    let whole_pages = REQUEST_PAGES.saturating_sub(SPARE_PAGES);
    bytes as u64 >= whole_pages * page_bytes() + (*REQUEST_PAGES - whole_pages)
}

/// The size of the kernel's pages.
pub(crate) fn page_bytes() -> u64 {
    rustix::param::page_size() as u64
}

/// Agrees terms with the kernel.
pub(crate) fn negotiate(config: &mut KernelConfig) -> io::Result<()> {
    let too_old = |lack| io::Error::other(format!("this kernel's FUSE is too old: it lacks {lack}"));
    let request_bytes = *REQUEST_PAGES * page_bytes();
    if request_bytes < IO_BYTES_MAX as u64 {
        return Err(io::Error::other(format!(
            "the kernel would cut writes short; set fs.fuse.max_pages_limit to {}",
            pages_wanted()
        )));
    }
    config.set_max_write(request_bytes as u32).map_err(|_| too_old("large writes".into()))?;
    // A release is a background request. If it were held back, a program's next call would find its closed file still locked.
    _ = config.set_max_background(u16::MAX);
    // A prefetch must end with its call, or it would keep a closed file's locks.
    config.remove_capabilities(InitFlags::FUSE_ASYNC_READ);
    // The caller of a direct read or write must wait for each answer, so that `/proc` shows its call.
    config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
    let found = behaviour();
    if !(found.raises && found.has_barrier) {
        let lack = if found.raises {
            "wait for a file's lock in `FUSE_NOTIFY_INVAL_ENTRY`"
        } else {
            "take a size from `FUSE_NOTIFY_STORE`"
        };
        return Err(io::Error::other(format!(
            "this kernel does not {lack}, so reads would be stale; use another kernel"
        )));
    }
    for lack in lacks(Behaviour { offers: config.capabilities(), ..found }) {
        tracing::info!("on this kernel, {lack}");
    }
    let flags = NEEDED | (WANTED & config.capabilities());
    ALLOWS_STORES.store(flags.contains(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP), Ordering::Relaxed);
    config.add_capabilities(flags).map_err(|lack| too_old(format!("{lack:?}")))
}

/// What programs must do without. docs/limits.md has more on each.
fn lacks(found: Behaviour) -> impl Iterator<Item = &'static str> {
    let all = [
        (
            found.offers.contains(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP),
            "shared mappings fail with ENODEV, and so does SQLite's WAL mode; Linux 6.6 has them",
        ),
        (
            *REQUEST_PAGES == pages_wanted(),
            "a call of over 256 buffers or 1020 KiB comes in pieces; from Linux 6.13, set fs.fuse.max_pages_limit to 2304",
        ),
        (
            found.moves_position,
            "io_uring may leave a file's position unmoved and repeat the bytes of a short read, if the option `io-uring` lets it in",
        ),
        (found.spares_mounts, "a path above a mount gets ENOMEM in an outage"),
    ];
    all.into_iter().filter(|(has, _)| !has).map(|(_, lack)| lack)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_older_kernel_is_told_what_it_lacks() {
        let lacks_of = |is_new: bool| {
            let offers = if is_new { InitFlags::all() } else { NEEDED };
            let found = Behaviour { offers, moves_position: is_new, spares_mounts: is_new, ..behaviour() };
            ["shared mappings", "io_uring", "ENOMEM"].map(|word| lacks(found).any(|lack| lack.contains(word)))
        };
        assert_eq!([lacks_of(false), lacks_of(true)], [[true; 3], [false; 3]]);
    }
}
