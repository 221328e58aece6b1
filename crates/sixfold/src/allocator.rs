//! The allocator is mimalloc, because a busy server frees on one thread what it allocated on another. glibc does
//! that slowly if it has few arenas, and with ever more memory if it has many.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Gives free pages back to the kernel now. mimalloc would otherwise wait until the process is busy again.
pub(crate) fn return_free_pages() {
    // SAFETY: it takes no pointer, and touches only memory that is free.
    unsafe { mimalloc::sys::mi_collect(true) }
}
