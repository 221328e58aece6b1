//! Whether a mount or a server must reckon with a clock that stands still.

use std::fs;

#[derive(Clone, clap::Args)]
#[group(skip)]
pub(crate) struct Args {
    /// Vouch that this virtual machine is never paused, or that its clock goes on meanwhile.
    // Gains a round trip for each request of a mount, and for each read that a server answers, in a virtual machine whose
    // servers run elsewhere. Off because a guest whose clock has stood still would answer from leases that have run out.
    // Turn it on where the hypervisor keeps the clock running. See journal/decisions/stopped-clocks.md.
    #[arg(long)]
    trust_clock: bool,
}

impl Args {
    pub(crate) fn is_doubted(&self) -> bool {
        !self.trust_clock && is_virtual_machine()
    }
}

/// Only an x86 processor says for sure that it has no hypervisor.
fn is_virtual_machine() -> bool {
    let processors = fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
    let flags = processors.lines().find(|line| line.starts_with("flags"));
    flags.is_none_or(|flags| flags.split_whitespace().any(|flag| flag == "hypervisor"))
}
