//! Figures and names, as the commands print them.

use std::ffi::OsStr;

use sixfold_protocol::ServerId;

/// A size as people say it.
pub(crate) fn size(bytes: u64) -> String {
    let power = bytes.max(1).ilog(1000);
    let unit = ["bytes", "kB", "MB", "GB", "TB", "PB", "EB"][power as usize];
    format!("{:.*} {unit}", usize::from(power > 0), bytes as f64 / 1000f64.powi(power as i32))
}

/// "server 3", or "servers 3, 4".
pub(crate) fn name_servers(servers: impl IntoIterator<Item = ServerId>) -> String {
    let numbers: Vec<_> = servers.into_iter().map(|server| server.to_string()).collect();
    format!("server{} {}", if numbers.len() == 1 { "" } else { "s" }, numbers.join(", "))
}

/// Removes control characters. A client chooses its name and its files' names, and must not steer a terminal with them.
pub(crate) fn printable(text: &str) -> String {
    text.replace(char::is_control, "?")
}

/// One word of a command that is to be pasted into a shell.
pub(crate) fn quoted(word: impl AsRef<OsStr>) -> String {
    shlex::try_quote(&word.as_ref().to_string_lossy()).expect("no path or argument holds a NUL").into_owned()
}

/// A time as people say it.
pub(crate) fn seconds(seconds: f64) -> String {
    match seconds {
        ..0.001 => format!("{:.0} µs", seconds * 1e6),
        ..1.0 => format!("{:.1} ms", seconds * 1e3),
        _ => format!("{seconds:.1} s"),
    }
}
