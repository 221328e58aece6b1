//! Copies of cached pages as they were served, which tell a program's stores from the rest of a page.
//!
//! The kernel writes a mapped page back whole, and the bytes that nobody stored may be older than the file's. Comparing
//! the page with its **twin** leaves only the stores, as in a distributed shared memory with several writers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Instant;

use fuser::INodeNo;

/// The smallest page of any machine. A larger page has several twins.
const PAGE: usize = 4096;
/// Roughly what a twin takes besides its bytes.
const OVERHEAD_BYTES: usize = 200;
/// The most pages that one eviction drops.
const EVICTION_PAGES_MAX: u64 = 256;

/// A node, and the offset of a page in it.
type Key = (INodeNo, u64);

/// The twins of all files.
#[derive(Default)]
pub(super) struct Twins {
    by_page: BTreeMap<Key, Twin>,
    /// The twins that no eviction has chosen, oldest first, and the memory that they take.
    by_age: BTreeMap<(Instant, Key), usize>,
    bytes: usize,
}

struct Twin {
    /// Empty for a page of zeroes.
    bytes: Vec<u8>,
    /// The kernel may have zeroed the page from here on, or may yet do so, which it does beyond the end of the file.
    cut: usize,
    /// When the read that filled the page arrived.
    read_at: Instant,
}

impl Twins {
    /// Notes that the kernel is given `data` for `pages`, and fills the rest of them with zeroes.
    pub(super) fn insert(&mut self, node: INodeNo, pages: Range<u64>, data: &[u8], read_at: Instant) {
        let mut contents = data.chunks(PAGE);
        for offset in pages.step_by(PAGE) {
            let mut twin = Twin { bytes: Vec::new(), cut: PAGE, read_at };
            twin.set(contents.next().unwrap_or_default());
            self.put((node, offset), twin);
        }
    }

    /// For each byte of pages that are written back, whether a program has stored it.
    pub(super) fn stored(&self, node: INodeNo, offset: u64, data: &[u8]) -> Vec<bool> {
        let mut stored = Vec::with_capacity(data.len());
        for (page, offset) in data.chunks(PAGE).zip((offset..).step_by(PAGE)) {
            let twin = self.by_page.get(&(node, offset));
            stored.extend(
                page.iter().enumerate().map(|(at, &byte)| twin.is_none_or(|it| it.differs(at, byte))),
            );
        }
        stored
    }

    /// Whether any page was served with bytes other than the `data` that the file has at `offset`.
    pub(super) fn are_unlike(&self, node: INodeNo, offset: u64, data: &[u8]) -> bool {
        let end = offset + data.len() as u64;
        self.by_page.range((node, offset - offset % PAGE as u64)..(node, end)).any(|(&(_, page), twin)| {
            let mut shared = page.max(offset)..end.min(page + PAGE as u64);
            shared.any(|at| twin.byte((at - page) as usize) != data[(at - offset) as usize])
        })
    }

    /// Notes that the stores in these pages have been committed.
    pub(super) fn note_committed(&mut self, node: INodeNo, offset: u64, data: &[u8]) {
        for (page, offset) in data.chunks(PAGE).zip((offset..).step_by(PAGE)) {
            if let Some(mut twin) = self.take((node, offset)) {
                twin.set(page);
                self.put((node, offset), twin);
            }
        }
    }

    /// Notes that the kernel may zero the rest of the page in which `size` falls, if that page was read before `time`.
    /// Returns whether that is news.
    pub(super) fn cut(&mut self, node: INodeNo, size: u64, time: Instant) -> bool {
        let at = size as usize % PAGE;
        let twin = self.by_page.get_mut(&(node, size - at as u64));
        twin.filter(|twin| twin.read_at <= time && (1..twin.cut).contains(&at))
            .map(|twin| twin.cut = at)
            .is_some()
    }

    /// Notes that the kernel may zero these bytes, and the rest of the last page that has any.
    pub(super) fn cut_all(&mut self, node: INodeNo, bytes: Range<u64>) {
        let first = bytes.start - bytes.start % PAGE as u64;
        for (&(_, page), twin) in self.by_page.range_mut((node, first)..(node, bytes.end.max(first))) {
            twin.cut = twin.cut.min(bytes.start.saturating_sub(page) as usize);
        }
    }

    /// Forgets the pages that start within `bytes` and were read before `time`.
    pub(super) fn remove(&mut self, node: INodeNo, bytes: Range<u64>, time: Instant) {
        let twins = self.by_page.range((node, bytes.start)..(node, bytes.end));
        let old = Vec::from_iter(twins.filter(|(_, twin)| twin.read_at < time).map(|(key, _)| *key));
        old.into_iter().for_each(|key| drop(self.take(key)));
    }

    /// If the twins take more than `bytes_max`, chooses a run of the oldest. They stay until the kernel has dropped their
    /// pages and they are [removed](Self::remove), but no longer count.
    pub(super) fn choose_eviction(&mut self, bytes_max: usize) -> Option<(INodeNo, Range<u64>)> {
        let &(_, (node, start)) = self.by_age.keys().next().filter(|_| self.bytes > bytes_max)?;
        let mut end = start;
        while end - start < EVICTION_PAGES_MAX * PAGE as u64
            && let Some(oldest) = self.by_age.first_entry().filter(|it| it.key().1 == (node, end))
        {
            self.bytes -= oldest.remove();
            end += PAGE as u64;
        }
        Some((node, start..end))
    }

    fn put(&mut self, key: Key, twin: Twin) {
        self.take(key);
        let bytes = twin.bytes.len() + OVERHEAD_BYTES;
        self.bytes += bytes;
        self.by_age.insert((twin.read_at, key), bytes);
        self.by_page.insert(key, twin);
    }

    fn take(&mut self, key: Key) -> Option<Twin> {
        let twin = self.by_page.remove(&key)?;
        self.bytes -= self.by_age.remove(&(twin.read_at, key)).unwrap_or(0);
        Some(twin)
    }
}

impl Twin {
    /// Takes `start` for the first bytes of the page.
    fn set(&mut self, start: &[u8]) {
        if self.bytes.is_empty() && start.iter().all(|&byte| byte == 0) {
            return;
        }
        self.bytes.resize(PAGE, 0);
        self.bytes[..start.len()].copy_from_slice(start);
    }

    fn differs(&self, at: usize, byte: u8) -> bool {
        byte != self.byte(at) && (at < self.cut || byte != 0)
    }

    fn byte(&self, at: usize) -> u8 {
        *self.bytes.get(at).unwrap_or(&0)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const NODE: INodeNo = INodeNo(7);
    const PAGE_BYTES: u64 = PAGE as u64;

    fn served(data: &[u8]) -> Twins {
        let mut twins = Twins::default();
        twins.insert(NODE, 0..PAGE_BYTES, data, Instant::now());
        twins
    }

    #[test]
    fn a_store_counts_until_it_is_committed_and_so_does_a_store_of_the_old_value_afterwards() {
        let mut twins = served(b"abc");
        assert_eq!(twins.stored(NODE, 0, b"aX\0\0"), [false, true, true, false]);
        twins.note_committed(NODE, 0, b"aX\0\0");
        assert_eq!(twins.stored(NODE, 0, b"ab\0\0"), [false, true, false, false]);
    }

    #[test]
    fn zeroes_that_the_kernel_may_have_put_beyond_the_end_are_no_stores() {
        let mut twins = served(b"abcde");
        twins.cut(NODE, 2, Instant::now());
        assert_eq!(twins.stored(NODE, 0, b"a\0\0dX"), [false, true, false, false, true]);
    }

    /// An extension zeroes from the old size to the new, which may lie in another page.
    #[test]
    fn zeroes_that_a_truncation_may_have_put_in_later_pages_are_no_stores() {
        let mut twins = Twins::default();
        twins.insert(NODE, 0..2 * PAGE_BYTES, &[1; 2 * PAGE], Instant::now());
        twins.cut_all(NODE, 1..2 * PAGE_BYTES);
        assert_eq!(twins.stored(NODE, 0, &[0, 0]), [true, false]);
        assert_eq!(twins.stored(NODE, PAGE_BYTES, &[0, 2]), [false, true]);
    }

    #[test]
    fn a_page_is_unlike_a_read_only_where_both_have_bytes() {
        let mut twins = Twins::default();
        twins.insert(NODE, PAGE_BYTES..2 * PAGE_BYTES, b"abc", Instant::now());
        assert!(
            !twins.are_unlike(NODE, PAGE_BYTES - 1, b"Xab")
                && !twins.are_unlike(NODE, PAGE_BYTES + 2, b"c\0")
        );
        assert!(twins.are_unlike(NODE, PAGE_BYTES + 1, b"bX"));
    }

    /// The kernel's truncation waits for a write-back that is under way.
    #[test]
    fn a_cut_outlasts_the_commit_of_an_earlier_write_back() {
        let mut twins = served(b"abc");
        twins.cut(NODE, 2, Instant::now());
        twins.note_committed(NODE, 0, b"Xbc");
        assert_eq!(twins.stored(NODE, 0, b"XY\0"), [false, true, false]);
    }

    #[test]
    fn eviction_takes_the_oldest_pages_and_spares_those_that_are_read_again_meanwhile() {
        let (mut twins, start) = (Twins::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        twins.insert(NODE, 8 * PAGE_BYTES..10 * PAGE_BYTES, &[1; 2 * PAGE], at(0));
        twins.insert(NODE, 0..PAGE_BYTES, &[1; PAGE], at(1));
        let (node, pages) = twins.choose_eviction(2 * PAGE).unwrap();
        assert_eq!(pages, 8 * PAGE_BYTES..10 * PAGE_BYTES);
        assert_eq!(twins.choose_eviction(2 * PAGE), None);
        assert_eq!(twins.stored(NODE, pages.start, &[1]), [false]);

        twins.insert(NODE, 9 * PAGE_BYTES..10 * PAGE_BYTES, &[1; PAGE], at(3));
        twins.remove(node, pages, at(2));
        assert_eq!(Vec::from_iter(twins.by_page.keys().map(|key| key.1)), [0, 9 * PAGE_BYTES]);
        assert_eq!(twins.bytes, 2 * (PAGE + OVERHEAD_BYTES));
    }
}
