//! The calls that are set against each other.
//!
//! ```text
//! Root/a is P, with P/a = F, P/b = G and P/c = I
//! Root/b is Q, with Q/a = F and Q/b = H
//! Root/c is R, with R/a = S, which is an empty directory
//! ```

use rayon::prelude::*;

use super::Call::*;
use super::Id::*;
use super::{Call, Faults, Id, Name, Names, Program, Question, Read};
use crate::search::Counterexample;

/// The name `a` in a directory.
pub const fn a(directory: Id) -> Name {
    Name(directory, 0)
}

/// The name `b` in a directory.
pub const fn b(directory: Id) -> Name {
    Name(directory, 1)
}

/// The name `c` in a directory.
pub const fn c(directory: Id) -> Name {
    Name(directory, 2)
}

/// The name `d` in a directory. It is free in each.
pub const fn d(directory: Id) -> Name {
    Name(directory, 3)
}

/// A call whose first attempt takes its target's name to lead to `found`, and its source's to `moved`.
pub fn hinted(call: Call, found: Option<Id>, moved: Option<Id>) -> Program {
    Program { hints: Some([found, moved]), ..call.into() }
}

/// Calls on files, most of which meet at `P/b` or `Q/c`.
pub fn on_files() -> Vec<Program> {
    let calls = [
        Create(c(Q)),
        Create(b(P)),
        Link(G, c(Q)),
        Link(G, b(P)),
        Link(F, b(P)),
        Unlink(a(P)),
        Unlink(a(Q)),
        Unlink(b(P)),
        Unlink(c(Q)),
        Rename(b(P), d(P)),
        Rename(a(P), b(P)),
        Rename(b(P), c(Q)),
        Rename(b(P), b(Q)),
        Rename(b(Q), b(P)),
        Rename(a(P), a(Q)),
        Exchange(b(P), b(Q)),
        Exchange(a(P), b(P)),
        Chmod(P),
    ];
    calls.map(Program::from).into()
}

/// Calls that make, remove, replace and move directories, and some that get in their way.
pub fn on_directories() -> Vec<Program> {
    let calls = [
        Mkdir(b(R)),
        Create(c(R)),
        Create(a(S)),
        Rmdir(a(R)),
        Rmdir(b(R)),
        Rmdir(c(Root)),
        Rename(b(P), a(S)),
        Rename(a(R), b(R)),
        Rename(a(R), d(Root)),
        Rename(a(Root), a(S)),
        Rename(a(Root), a(R)),
        Rename(a(Root), c(Q)),
        Rename(b(Root), b(R)),
        Rename(c(Root), d(P)),
        Exchange(a(Root), a(R)),
        Exchange(b(P), a(R)),
        Chmod(S),
    ];
    calls.map(Program::from).into()
}

/// The same program, as an errand of the usual home.
pub fn errand(program: impl Into<Program>) -> Program {
    Program { home: Some(0), ..program.into() }
}

/// The same programs, as errands of the usual home. A `chmod` is none.
pub fn errands(programs: Vec<Program>) -> Vec<Program> {
    programs.into_iter().filter(|it| !matches!(it.call, Chmod(_))).map(errand).collect()
}

/// An errand, and the same call as its mount begins it afresh at the next `home`, or else by itself.
pub fn twice(call: Call, home: Option<u8>) -> [Program; 2] {
    [errand(call), Program { home, is_afresh: true, ..call.into() }]
}

/// Errands that replace and unlink `P/b`, and calls that pass their queue or hold up their sources and victims.
pub fn on_a_popular_name() -> Vec<Program> {
    vec![
        errand(Rename(c(P), b(P))),
        errand(Rename(a(P), b(P))),
        errand(Rename(a(Q), b(P))),
        errand(Rename(b(Q), b(P))),
        errand(hinted(Unlink(b(P)), Some(F), None)),
        errand(Rename(b(P), b(Q))),
        Program { home: Some(1), ..Rename(b(Q), b(P)).into() },
        Exchange(b(P), b(Q)).into(),
        Exchange(c(P), b(Q)).into(),
        Link(G, b(Q)).into(),
    ]
}

/// Each of these calls [`twice`], alone or beside one of the `others`.
pub fn with_closes(calls: &[Program], others: &[Program], faults: Faults) -> Vec<Names> {
    let beside = |pair: [Program; 2]| {
        let others = others.iter().map(Some).chain([None]);
        others.map(move |other| scenario(pair.into_iter().chain(other.copied()), faults))
    };
    let calls =
        errands(calls.to_vec()).into_iter().flat_map(|it| [None, Some(1)].map(|home| twice(it.call, home)));
    calls.flat_map(beside).collect()
}

/// Calls with hints that are wrong in every way, and calls that have one decider where they might have two.
pub fn unusual() -> Vec<Program> {
    let alone = |call: Call| Program { decides_alone: true, ..call.into() };
    vec![
        hinted(Unlink(c(Q)), Some(G), None),
        hinted(Unlink(a(R)), Some(G), None),
        hinted(Rmdir(a(R)), Some(P), None),
        hinted(Rmdir(c(Root)), Some(S), None),
        hinted(Rename(b(P), b(Q)), None, Some(G)),
        hinted(Rename(b(P), b(Q)), Some(H), Some(F)),
        hinted(Rename(b(P), c(Q)), Some(F), Some(G)),
        hinted(Rename(a(P), a(Q)), Some(G), Some(F)),
        hinted(Rename(a(P), b(P)), Some(F), Some(F)),
        hinted(Rename(a(Root), a(S)), None, Some(R)),
        hinted(Exchange(a(Root), a(S)), Some(R), Some(P)),
        alone(Create(c(Q))),
        alone(Unlink(b(P))),
        alone(Rmdir(a(R))),
        alone(Rename(b(P), c(Q))),
        alone(Exchange(b(P), b(Q))),
    ]
}

/// Calls that earmark their names after a wrong hint, and calls that meet those earmarks.
pub fn with_earmarks() -> Vec<Program> {
    let earmarking =
        |call, found, moved| Program { earmarks: true, ..hinted(call, Some(found), Some(moved)) };
    vec![
        earmarking(Exchange(b(P), b(Q)), H, F),
        earmarking(Exchange(b(Q), b(P)), F, H),
        earmarking(Exchange(a(P), b(P)), G, I),
        earmarking(Rename(b(P), b(Q)), H, I),
        earmarking(Exchange(b(P), a(R)), S, F),
        Rename(b(Q), b(P)).into(),
        errand(Rename(c(P), b(P))),
        errand(Unlink(b(P))),
        Link(G, b(Q)).into(),
        Chmod(P).into(),
    ]
}

/// All of the above, except for the calls that earmark names.
pub fn every_program() -> Vec<Program> {
    [on_files(), on_directories(), on_a_popular_name(), unusual()].concat()
}

/// Every link, removal, rename and exchange among the first tree's names and one free name in each directory.
pub fn every_change_of_names() -> Vec<Program> {
    let taken = [a(Root), b(Root), c(Root), a(P), b(P), c(P), a(Q), b(Q), a(R)];
    let free = [Root, P, Q, R, S].map(d);
    let mut calls = Vec::from_iter(free.iter().flat_map(|&to| [F, G].map(|file| Link(file, to))));
    for (index, &from) in taken.iter().enumerate() {
        calls.push(if matches!(from.0, P | Q) { Unlink(from) } else { Rmdir(from) });
        calls.extend(taken.iter().chain(&free).filter(|to| **to != from).map(|&to| Rename(from, to)));
        calls.extend(taken[..index].iter().map(|&other| Exchange(from, other)));
    }
    calls.into_iter().map(Program::from).collect()
}

/// Every move of a directory to another parent.
pub fn every_directory_move() -> Vec<Program> {
    let moves = |(from, moved): (Name, Id)| {
        let parents = [Root, P, Q, R, S].into_iter().filter(move |to| ![from.0, moved].contains(to));
        parents.map(move |to| Rename(from, d(to)).into())
    };
    [(a(Root), P), (b(Root), Q), (c(Root), R), (a(R), S)].into_iter().flat_map(moves).collect()
}

/// The same program, whose walk to the root may reach only four servers.
pub fn with_four_servers(program: impl Into<Program>) -> Program {
    Program { walks_with_four: true, ..program.into() }
}

/// A create or a `mkdir`, and `others` more calls that use the new inode, perhaps before its birth is resolved.
pub fn on_a_new_inode(others: usize, faults: Faults) -> Vec<Names> {
    let on_file = [Link(File0, d(P)), Unlink(c(Q)), Unlink(d(P)), Rename(c(Q), b(P)), Rename(b(P), c(Q))];
    let inside = a(Directory0);
    let on_directory =
        [Create(inside), Unlink(inside), Rename(b(P), inside), Rmdir(b(R)), Rename(b(R), d(P))];
    let after = |(first, menu): (Call, [Call; 5])| {
        let mut scenarios = combinations(&menu.map(Program::from), others, faults);
        scenarios.iter_mut().for_each(|it| it.programs.insert(0, first.into()));
        scenarios
    };
    [(Create(c(Q)), on_file), (Mkdir(b(R)), on_directory)].map(after).concat()
}

/// A scenario without a read or a flaw.
pub fn scenario(programs: impl IntoIterator<Item = impl Into<Program>>, faults: Faults) -> Names {
    Names { programs: programs.into_iter().map(Into::into).collect(), read: None, faults, flaw: None }
}

/// Every way to give each of `clients` one of these programs. Order matters only to ranks, and ranks only to whether calls
/// end. So with timeouts, each combination comes once.
pub fn combinations(menu: &[Program], clients: usize, faults: Faults) -> Vec<Names> {
    let mut choices = vec![Vec::new()];
    for _ in 0..clients {
        let extend = |chosen: Vec<usize>| {
            let first = chosen.last().filter(|_| faults >= Faults::Timeouts).map_or(0, |&last| last);
            (first..menu.len()).map(move |next| [&chosen[..], &[next]].concat())
        };
        choices = choices.into_iter().flat_map(extend).collect();
    }
    choices.into_iter().map(|chosen| scenario(chosen.into_iter().map(|at| menu[at]), faults)).collect()
}

/// The combinations of calls that contend, each beside each of three reads of what they contend for.
pub fn with_reads(clients: usize, faults: Faults, read: fn(Question) -> Read) -> Vec<Names> {
    let of_files = [Question::Lookup(b(P)), Question::Stat(F), Question::Stat(G)];
    let of_directories = [Question::Lookup(a(R)), Question::Stat(R), Question::Stat(S)];
    let mut scenarios = Vec::new();
    for (menu, questions) in
        [(on_files(), of_files), (on_a_popular_name(), of_files), (on_directories(), of_directories)]
    {
        for calls in combinations(&menu, clients, faults) {
            scenarios.extend(questions.map(|it| Names { read: Some(read(it)), ..calls.clone() }));
        }
    }
    scenarios
}

/// Searches each scenario, and adds up their states.
pub fn search_each(scenarios: &[Names]) -> Result<usize, Counterexample> {
    let search = |scenario: &Names| {
        let mut found = scenario.search();
        if let Err(counterexample) = &mut found {
            counterexample.steps.insert(0, format!("{scenario:?}"));
        }
        found
    };
    scenarios.par_iter().map(search).sum()
}
