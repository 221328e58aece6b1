//! Cuts a history that has no explanation down to what a person needs to see.

use std::collections::HashSet;
use std::fmt::Write;
use std::ptr;

use crate::call::{Call, Outcome, Record, Time};
use crate::model::Tree;
use crate::search::{self, Unexplained};

/// How many states all the searches for a smaller history may try together.
const EFFORT: usize = 1_000_000;
/// How many of the calls that returned before the unexplained call began are shown.
const EARLIER_SHOWN: usize = 14;

/// Checks a history. The error is a witness: its first line is the call that no order explains.
pub(crate) fn judge(empty: &Tree, history: &[Record]) -> Result<(), String> {
    let history: Vec<_> = history.iter().collect();
    let Err(unexplained) = search::check(empty, &history, Time::MAX) else { return Ok(()) };
    let culprit = history[unexplained.call];
    let mut needed = without_needless_looks(empty, history, &unexplained);
    let count = needed.len();
    needed.retain(|record| ptr::eq(*record, culprit) || bears_on(record, culprit));
    needed.sort_by_key(|record| record.start);

    let verdict = if unexplained.gave_up { "the search gave up at" } else { "no order explains" };
    let mut text = format!("{verdict} {}\nThe calls that matter:\n", culprit.to_string().trim_start());
    let earlier = needed.iter().filter(|record| record.end < culprit.start).count();
    let mut hidden = earlier.saturating_sub(EARLIER_SHOWN);
    writeln!(text, "  (and {} calls that are older, or on other subjects)", count - needed.len() + hidden)
        .unwrap();
    for record in needed {
        if hidden > 0 && record.end < culprit.start {
            hidden -= 1;
        } else {
            writeln!(text, "{} {record}", if ptr::eq(record, culprit) { '>' } else { ' ' }).unwrap();
        }
    }
    Err(format!(
        "{text}The tree when it returned, in one order that explains all before it:\n{}",
        unexplained.tree
    ))
}

/// Whether `record` is about the same subject as `culprit`: locks, bytes, or names and permissions.
fn bears_on(record: &Record, culprit: &Record) -> bool {
    use Call::*;
    let is_locking = |call: &Call| matches!(call, Lock(..) | LockWait(..) | GetLock(..) | AwaitUnlocked(_));
    let depends_on_locks = is_locking(&culprit.call) || culprit.call.writes();
    match &record.call {
        _ if record.is_look() => true,
        FallBehind | LoseLeases | LoseLocks | CutOff => true,
        call if is_locking(call) || matches!(call, Close(_) | Fork | Reap) => depends_on_locks,
        call if call.writes() => {
            matches!(
                culprit.call,
                Stat(_) | Lstat(_) | Pread(_) | PreadByte(..) | Sendfile(_) | Store(..) | CopyRange(..)
            )
        }
        _ => !depends_on_locks,
    }
}

/// Drops the calls that began after the failure, and every look without which the history still fails.
/// Changes all stay: a history that lacks one would fail for that reason alone, and would prove nothing.
fn without_needless_looks<'a>(
    empty: &Tree,
    mut kept: Vec<&'a Record>,
    failure: &Unexplained,
) -> Vec<&'a Record> {
    let culprit = kept[failure.call];
    kept.retain(|record| record.start <= culprit.end);
    // The first `open` of each inode stays too, because it tells the model what later descriptors refer to.
    kept.sort_by_key(|record| record.end);
    let mut opened = HashSet::new();
    // Any `open` may be what makes an `ESTALE` legal.
    let has_stale_answer = kept.iter().any(|record| record.outcome == Outcome::Failed(libc::ESTALE));
    let looks = kept.iter().copied().filter(|record| {
        let is_first_open = matches!(record.outcome, Outcome::Opened(number) if opened.insert(number));
        let may_excuse = matches!(record.outcome, Outcome::Opened(_)) && has_stale_answer;
        record.is_look() && !may_excuse && !is_first_open && !ptr::eq(*record, culprit)
    });
    let mut groups = vec![looks.collect::<Vec<_>>()];
    let mut spent = failure.states;
    while let Some(mut group) = groups.pop().filter(|_| spent < EFFORT) {
        let dropped: HashSet<_> = group.iter().map(|it| ptr::from_ref(*it)).collect();
        let rest: Vec<_> = kept.iter().copied().filter(|it| !dropped.contains(&ptr::from_ref(*it))).collect();
        let verdict = search::check(empty, &rest, culprit.end);
        spent += verdict.as_ref().map_or_else(|failure| failure.states, |()| rest.len());
        if verdict.is_err_and(|failure| !failure.gave_up) {
            kept = rest;
        } else if group.len() > 1 {
            groups.extend([group.split_off(group.len() / 2), group]);
        }
    }
    kept
}
