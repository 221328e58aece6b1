//! Two allocators, because a mount must be small and a server quick.
//!
//! A busy server frees on one thread what it allocated on another. glibc does that slowly if it has few
//! arenas, and with ever more memory if it has many. mimalloc does it well, but would double an idle mount.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering};

use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: Either = Either;
static IS_SERVER: AtomicBool = AtomicBool::new(false);

struct Either;

/// Call it before any thread starts.
pub(crate) fn suit_a_server() {
    IS_SERVER.store(true, Ordering::Relaxed);
}

/// Call it before any thread starts. Only glibc's first arena can be trimmed all the way, and a mount's
/// threads take turns under one lock anyway.
pub(crate) fn suit_a_mount() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it only sets a limit, and no other thread is allocating.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}

/// Left to itself, glibc keeps every free page that lies below a live one.
pub(crate) fn return_free_pages() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes no pointer, and touches only memory that is free.
    unsafe {
        libc::malloc_trim(0);
    }
}

fn present() -> &'static dyn GlobalAlloc {
    if IS_SERVER.load(Ordering::Relaxed) { &MiMalloc } else { &System }
}

/// A server has a few blocks from before it knew that it was one.
fn owner(block: *mut u8) -> &'static dyn GlobalAlloc {
    // SAFETY: it may be asked about any address.
    let is_mimallocs = || unsafe { mimalloc::sys::mi_any_heap_contains(block.cast()) };
    if IS_SERVER.load(Ordering::Relaxed) && is_mimallocs() { &MiMalloc } else { &System }
}

// SAFETY: both keep the contract, and each block goes back to the one that it came from.
unsafe impl GlobalAlloc for Either {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe { present().alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe { present().alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe { owner(block).realloc(block, layout, size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's promises are passed on.
        unsafe { owner(block).dealloc(block, layout) }
    }
}
