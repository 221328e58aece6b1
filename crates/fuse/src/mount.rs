//! The state of one mount. Each subject's file adds its own methods to [`Mount`].

use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use fuser::INodeNo;
use parking_lot::Mutex;
use sixfold_fs::Client;

use crate::Options;
use crate::fd_keeper::LastWill;
use crate::handles::Handles;
use crate::hard::HardRequests;
use crate::kernel::Kernel;
use crate::meter::Meter;
use crate::nodes::Nodes;
use crate::ops::{LongWrites, SplicedCopies};
use crate::pages::PageCache;
use crate::quirks::{KernelTree, ProcReaders};
use crate::turnstile::Turnstile;

/// A thousand mounts that share a credential then stay within a server's limit on references.
const UNUSED_DIRECTORIES_MAX: usize = 8192;
const PRUNE_CHECK_EVERY: Duration = Duration::from_secs(2);

/// It reaches the world only through its `client` and its `kernel`.
pub(crate) struct Mount {
    pub(crate) client: Client,
    pub(crate) kernel: Arc<dyn Kernel>,
    pub(crate) proc: ProcReaders,
    pub(crate) nodes: Arc<Nodes>,
    pub(crate) handles: Arc<Handles>,
    pub(crate) meter: Meter,
    pub(crate) will: LastWill,
    pub(crate) turnstile: Arc<Turnstile>,
    pub(crate) squashes_root: bool,
    pub(crate) serves_hidden_calls: bool,
    pub(crate) is_gateway: bool,
    pub(crate) is_read_only: bool,
    pub(crate) orders: crate::orders::Running,
    pub(crate) clearances: crate::clearances::Clearances,
    /// When every file lock was last seen to stand.
    pub(crate) locks_stood_at: Mutex<Option<Instant>>,
    /// Present if calls wait through any outage.
    pub(crate) hard: OnceLock<Arc<HardRequests>>,
    pub(crate) snapshots: crate::snapshots::Snapshots,

    // Names, and calls that come in pieces.
    pub(crate) tree: Arc<KernelTree>,
    pub(crate) looks: crate::gateways::Looks,
    pub(crate) moves_being_announced: AtomicUsize,
    pub(crate) long_writes: LongWrites,
    pub(crate) spliced_copies: SplicedCopies,
    pub(crate) uses: crate::notices::Uses,

    // The page cache.
    pub(crate) page_cache: PageCache,
    pub(crate) exits: crate::pages::Exits,

    // The kernel's copy of attributes.
    pub(crate) turns: crate::notices::Turns,
    /// How many calls have one file's lock in the kernel, and may be waiting for another set than that file's.
    pub(crate) spanning_calls: AtomicUsize,
    /// A file system that is stacked on the mount can ask for a directory's attributes within any call.
    pub(crate) may_be_a_layer: AtomicBool,
}

impl Mount {
    pub(crate) fn new(
        client: Client,
        kernel: Arc<dyn Kernel>,
        meter: Meter,
        will: LastWill,
        Options { top, squashes_root, serves_hidden_calls, is_gateway, read_only, .. }: Options,
    ) -> Arc<Self> {
        let client = client.fenced().with_pass(sixfold_fs::ops::Pass::Plain);
        let proc = ProcReaders::new(client.clone(), kernel.clone());
        let nodes = Arc::new(Nodes::new(top.inode));
        let handles = Arc::new(Handles::new(client.clone(), top));
        let tree = Arc::new(KernelTree::new(client.clone(), nodes.clone(), proc.clone(), kernel.clone()));

        Arc::new(Self {
            turns: Default::default(),
            spanning_calls: AtomicUsize::new(0),
            may_be_a_layer: AtomicBool::new(false),

            page_cache: PageCache::default(),
            exits: Default::default(),

            tree,
            looks: Default::default(),
            moves_being_announced: AtomicUsize::new(0),
            long_writes: LongWrites::default(),
            spliced_copies: SplicedCopies::default(),
            uses: Default::default(),

            snapshots: crate::snapshots::Snapshots::new(&client),
            turnstile: Turnstile::new(&client, kernel.clone()),
            client,
            kernel,
            proc,
            nodes,
            handles,
            meter,
            will,
            squashes_root,
            serves_hidden_calls,
            is_gateway,
            is_read_only: read_only,
            orders: Default::default(),
            clearances: Default::default(),
            locks_stood_at: Mutex::default(),
            hard: OnceLock::new(),
        })
    }

    /// Starts the work that no request asks for.
    pub(crate) fn start(self: &Arc<Self>) {
        self.client.spawn(self.meter.clone().report_for_ever(self.client.clone(), self.handles.clone()));
        self.client.spawn(self.clone().heed_notices_for_ever());
        self.client.spawn(self.clone().prune_for_ever());
        self.client.spawn(self.clone().put_keeper_off_for_ever());
    }

    /// Each directory that the kernel knows costs its servers a reference, and only a lack of memory makes the
    /// kernel forget one by itself. Files are pruned too, since each keeps its directory.
    async fn prune_for_ever(self: Arc<Self>) {
        let mut kept = 0;
        loop {
            self.client.sleep(PRUNE_CHECK_EVERY).await;
            let known = self.nodes.directories();
            kept = known.min(kept);
            if known > kept + UNUSED_DIRECTORIES_MAX {
                self.kernel.prune(self.nodes.all(|record| Some(record.number))).await;
                kept = known;
            }
        }
    }

    /// The kernel hands back so many lookups of a node.
    pub(crate) fn forget(&self, node: INodeNo, lookups: u64) {
        if crate::frozen::is_frozen(node) {
            return self.snapshots.forget(node, lookups);
        }
        let mut table = self.nodes.lock();
        let Some(record) = table.forget(node, lookups) else { return };
        self.tree.forget(node);
        // A part of the record may call on the client as it is dropped.
        drop((table, record));
    }
}
