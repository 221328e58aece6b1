//! Searches the models at bounds that are too large for the tests. Give the start of a model's name
//! to search only that one. `journal/experiments/model-check.md` and `docs/contributing.md` say how long they take.

use std::fmt::Debug;
use std::process::ExitCode;
use std::time::Instant;

use sixfold_model::entries::LogEntries;
use sixfold_model::forward::Forward;
use sixfold_model::lives::Lives;
use sixfold_model::names::scenarios::{
    combinations, errands, every_program, on_a_new_inode, on_a_popular_name, on_directories, on_files,
    search_each, with_closes, with_reads,
};
use sixfold_model::names::{Faults, Names, Read};
use sixfold_model::pages::Pages;
use sixfold_model::read_leases::ReadLeases;
use sixfold_model::search::{Counterexample, Model, search};
use sixfold_model::snapshots::kept::Kept;

fn main() -> ExitCode {
    match search_all() {
        Ok(()) => ExitCode::SUCCESS,
        Err(counterexample) => {
            eprint!("{counterexample:?}");
            ExitCode::FAILURE
        }
    }
}

fn search_all() -> Result<(), Counterexample> {
    run(Forward { homes: 4, flaw: None })?;
    run(ReadLeases { mounts: 1, in_flight: 4, faults: None, flaw: None })?;
    run(ReadLeases { mounts: 2, in_flight: 2, faults: Some(1), flaw: None })?;
    run(Lives { recoveries: 5, flaw: None })?;
    run(Pages { may_store: [true, true], events: 7, flaw: None })?;
    run(Kept { entries: 3, flaw: None, only: None })?;
    search_names()?;
    let rollback = LogEntries { rollback: true, ..LogEntries::default() };
    run(LogEntries { writes: 3, recoveries: 1, ..LogEntries::default() })?;
    run(LogEntries { writes: 1, recoveries: 3, ..LogEntries::default() })?;
    run(LogEntries { writes: 2, recoveries: 1, early_promises: 5, ..rollback })?;
    run(LogEntries { writes: 2, recoveries: 2, ..LogEntries::default() })?;
    run(LogEntries { writes: 1, recoveries: 2, early_promises: 5, ..rollback })?;
    run(LogEntries { writes: 1, recoveries: 2, varied: true, ..LogEntries::default() })?;
    run(LogEntries { writes: 2, recoveries: 1, varied: true, ..rollback })
}

fn search_names() -> Result<(), Counterexample> {
    let each = |title: &str, scenarios: Vec<Names>| {
        report(&format!("Names: {title}, in {} scenarios", scenarios.len()), || search_each(&scenarios))
    };
    each("any three calls", combinations(&every_program(), 3, Faults::None))?;
    each("any three calls, and a death", combinations(&every_program(), 3, Faults::Death))?;
    each("any two calls, and every fault", combinations(&every_program(), 2, Faults::LostResolves))?;
    each("three calls on files, and timeouts", combinations(&on_files(), 3, Faults::Timeouts))?;
    each("three calls on directories, and timeouts", combinations(&on_directories(), 3, Faults::Timeouts))?;
    each(
        "three calls on a popular name, and timeouts",
        combinations(&on_a_popular_name(), 3, Faults::Timeouts),
    )?;
    for (title, menu) in [("files", on_files()), ("directories", on_directories())] {
        let mixed = [errands(menu.clone()), menu.clone()].concat();
        each(&format!("three errands or own calls on {title}"), combinations(&mixed, 3, Faults::None))?;
        each(&format!("a close beside a call on {title}"), with_closes(&menu, &mixed, Faults::Timeouts))?;
    }
    each("three calls on a new inode, and lost answers", on_a_new_inode(2, Faults::LostAnswers))?;
    for (how, read) in [("waits", Read::Waiting as fn(_) -> _), ("passes intents", Read::Passing)] {
        each(&format!("three calls, and a read that {how}"), with_reads(3, Faults::None, read))?;
        each(
            &format!("two calls, every fault, and a read that {how}"),
            with_reads(2, Faults::LostResolves, read),
        )?;
    }
    Ok(())
}

fn run(model: impl Model + Debug) -> Result<(), Counterexample> {
    report(&format!("{model:?}"), || search(&model))
}

fn report(
    bounds: &str,
    search: impl FnOnce() -> Result<usize, Counterexample>,
) -> Result<(), Counterexample> {
    if std::env::args().nth(1).is_none_or(|wanted| bounds.to_lowercase().starts_with(&wanted)) {
        println!("{bounds}");
        let began = Instant::now();
        println!("  holds in {} states, searched in {:.0?}", search()?, began.elapsed());
    }
    Ok(())
}
