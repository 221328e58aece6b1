//! The rule by which callers share a server's memory.

/// What one credential has of some resource, and what all have together.
#[derive(Clone, Copy, Debug)]
pub struct Usage {
    /// The credential's own.
    pub own: usize,
    /// Everybody's, with that.
    pub all: usize,
}

impl Usage {
    /// Whether that is allowed, given the `limit` for one credential.
    ///
    /// All together may have twice that. An eighth more is kept for modest credentials, so that a few hostile ones cannot
    /// crowd the rest out.
    pub fn fits(self, limit: usize) -> bool {
        let is_modest = self.own <= limit / 64;
        self.own <= limit
            && self.all <= limit.saturating_mul(2).saturating_add(if is_modest { limit / 8 } else { 0 })
    }
}
