//! Searches the models at bounds that are too large for the tests. Give the start of a model's name
//! to search only that one. `journal/model-check.md` says how long they take.

use std::fmt::Debug;
use std::process::ExitCode;
use std::time::Instant;

use sixfold_model::entries::LogEntries;
use sixfold_model::forward::Forward;
use sixfold_model::read_leases::ReadLeases;
use sixfold_model::search::{Counterexample, Model, search};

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
    let rollback = LogEntries { rollback: true, ..LogEntries::default() };
    run(LogEntries { writes: 3, recoveries: 1, ..LogEntries::default() })?;
    run(LogEntries { writes: 1, recoveries: 3, ..LogEntries::default() })?;
    run(LogEntries { writes: 2, recoveries: 1, early_promises: 5, ..rollback })?;
    run(LogEntries { writes: 2, recoveries: 2, ..LogEntries::default() })?;
    run(LogEntries { writes: 1, recoveries: 2, early_promises: 5, ..rollback })?;
    run(LogEntries { writes: 1, recoveries: 2, varied: true, ..LogEntries::default() })?;
    run(LogEntries { writes: 2, recoveries: 1, varied: true, ..rollback })
}

fn run(model: impl Model + Debug) -> Result<(), Counterexample> {
    let bounds = format!("{model:?}");
    if std::env::args().nth(1).is_none_or(|wanted| bounds.to_lowercase().starts_with(&wanted)) {
        println!("{bounds}");
        let began = Instant::now();
        println!("  holds in {} states, searched in {:.0?}", search(&model)?, began.elapsed());
    }
    Ok(())
}
