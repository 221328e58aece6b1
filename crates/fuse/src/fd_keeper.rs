//! Keeps the calls on a killed mount waiting until nothing that it sent can take effect any more.
//!
//! A change that is on its way to a home outlives its client for a while. If the call failed at once, another
//! machine could read the file, miss the change, and see the change appear later. The kernel fails a mount's calls
//! only when the last descriptor of its device is closed. So a small process, the fd keeper, holds one too.

use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::process::{Child, Command, Stdio};

use sixfold_protocol::timing::FORWARD_OVER_AFTER;

/// The wait begins when this is dropped, or when the mount dies.
pub(crate) struct FdKeeper(Child);

impl FdKeeper {
    pub(crate) fn start(device: OwnedFd) -> io::Result<Self> {
        let seconds = FORWARD_OVER_AFTER.as_secs_f32().ceil();
        let mut shell = Command::new("/bin/sh");
        shell.args(["-c", &format!("trap '' HUP INT TERM; read dismissal || exec sleep {seconds}")]);
        shell.current_dir("/").stdin(Stdio::piped()).stdout(device).stderr(Stdio::null()).spawn().map(Self)
    }

    /// For a mount that has ended with no call left to answer.
    pub(crate) fn dismiss(mut self) {
        // A keeper that has been killed is gone already.
        _ = self.0.stdin.take().map(|mut line| line.write_all(b"\n"));
        _ = self.0.wait();
    }
}
