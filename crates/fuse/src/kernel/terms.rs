//! What the kernel may cache, and what it is asked to do differently from its defaults.

use std::sync::LazyLock;
use std::{fs, io};

use fuser::{FopenFlags, InitFlags, KernelConfig};
use sixfold_protocol::IO_BYTES_MAX;

/// Reads and writes bypass the page cache, which nothing expires and which splits writes at page edges.
/// Mapped files and `sendfile` do use it. Each open empties the page cache, and so does a reply with a new mtime.
pub(crate) const OPEN_FLAGS: FopenFlags =
    FopenFlags::FOPEN_DIRECT_IO.union(FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES);

/// Without these the promises would not hold. Linux has had them all since 4.20.
const NEEDED: InitFlags = InitFlags::FUSE_AUTO_INVAL_DATA
    .union(InitFlags::FUSE_POSIX_LOCKS)
    .union(InitFlags::FUSE_FLOCK_LOCKS)
    // Without this, `io_uring` repeats the bytes of a read that reaches the end of its file.
    .union(InitFlags::FUSE_ASYNC_DIO)
    .union(InitFlags::FUSE_MAX_PAGES);

/// Each of these saves requests or waiting, but for the last, which allows a shared `mmap`. `O_TRUNC` is left
/// to come as a `truncate` of its own, whose answer can tell the kernel what size the file has by then.
const WANTED: InitFlags = InitFlags::FUSE_PARALLEL_DIROPS
    .union(InitFlags::FUSE_HANDLE_KILLPRIV_V2)
    // A symlink's target never changes, and its id is never used again.
    .union(InitFlags::FUSE_CACHE_SYMLINKS)
    .union(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP);

/// Whether the kernel spares the mounts beneath a name after a lookup has failed with `EIO`, and those of a directory that
/// has been moved during the lookup. Older kernels do so only after `EINTR` or `ENOMEM` (`fuse_dentry_revalidate`).
pub(crate) static SPARES_MOUNTS: LazyLock<bool> = LazyLock::new(|| is_at_least([7, 3]));

/// The most pages of a caller's memory that one request holds. Linux has had the setting since 6.13.
pub(crate) static REQUEST_PAGES: LazyLock<u64> = LazyLock::new(|| {
    let limit = fs::read_to_string("/proc/sys/fs/fuse/max_pages_limit").unwrap_or_default();
    limit.trim().parse().unwrap_or(256).min(pages_wanted())
});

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
    let flags = NEEDED | (WANTED & config.capabilities());
    config.add_capabilities(flags).map_err(|lack| too_old(format!("{lack:?}")))
}

/// Whether this is the given version of Linux, or a later one.
pub(crate) fn is_at_least(version: [u32; 2]) -> bool {
    let system = rustix::system::uname();
    let release = system.release().to_string_lossy();
    release
        .split(|letter: char| !letter.is_ascii_digit())
        .map_while(|part| part.parse::<u32>().ok())
        .ge(version)
}
