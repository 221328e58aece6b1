//! The timed stage. Each program's thread only notes its samples; once a second the calling thread
//! gathers them into histograms, so thousands of programs cost little memory and share no hot lock.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::Runner;
use super::crew::{Crew, Job};
use super::machine::{self, CpuTime};
use super::pace::Pace;
use super::tally::{Sample, Tally};
use crate::kind::Kind;
use crate::programs::content::Salt;
use crate::programs::{Done, Program};
use crate::{Args, Second};

/// Time for every thread to wake before the first operation is due.
const WAKING: Duration = Duration::from_millis(200);
/// Thousands of threads that exit hold up those still at work, so none exits until this long after the end.
const LINGER: Duration = Duration::from_millis(500);
/// How soon a sleeping program notices that another has failed.
const LONGEST_SLEEP: Duration = Duration::from_secs(1);

struct Clock {
    start: OnceLock<Instant>,
    warm_up: Duration,
    length: Duration,
    failed: AtomicBool,
}

type Samples = Arc<Mutex<Vec<Sample>>>;

pub(super) fn apply(args: &Args, runners: Vec<Runner>) -> Result<(Vec<Box<dyn Program>>, Tally)> {
    let (warm_up, length) = (Duration::from_secs(args.warm_up), Duration::from_secs(args.seconds));
    let clock = Arc::new(Clock { start: OnceLock::new(), warm_up, length, failed: AtomicBool::new(false) });
    let mut tally = Tally::new(args, runners.iter().map(|runner| competes(args, runner)));
    let samples: Vec<Samples> = runners.iter().map(|_| Samples::default()).collect();
    let gather = |tally: &mut Tally| {
        tally.add_second(samples.iter().map(|samples| std::mem::take(&mut *samples.lock())));
    };

    let jobs = runners.into_iter().zip(&samples).zip(0..).map(|((mut runner, samples), index)| {
        let (clock, samples) = (clock.clone(), samples.clone());
        let random = SmallRng::seed_from_u64(Salt(args.seed).with(args.part.index).with(index).0);
        Box::new(move || {
            drive(&mut runner, random, &clock, &samples)
                .inspect_err(|_| clock.failed.store(true, Relaxed))?;
            Ok(runner.program)
        }) as Job<_>
    });
    let crew = Crew::start(jobs.collect()).inspect_err(|_| clock.failed.store(true, Relaxed));
    let start = *clock.start.get_or_init(|| Instant::now() + WAKING) + warm_up;
    let crew = crew?;

    clock.sleep_until(start);
    let cpu_before = CpuTime::now()?;
    for second in (1..=args.seconds).take_while(|_| !clock.failed.load(Relaxed)) {
        clock.sleep_until(start + Duration::from_secs(second));
        gather(&mut tally);
        eprintln!("{second:>4} s  {}", tally.timeline.last().map(Second::new).unwrap_or_default());
    }
    tally.cpu = CpuTime::now()?.since(cpu_before);

    let programs = crew.finish(args.patience())?;
    gather(&mut tally);
    Ok((programs, tally))
}

/// Whether this program's count belongs in the fairness figure. In an open loop it would only show luck.
fn competes(args: &Args, runner: &Runner) -> bool {
    let scores = runner.mix.iter().any(|(kind, _)| Kind::headline(args.workload).contains(kind));
    scores && matches!(runner.pace, Pace::Closed)
}

fn drive(runner: &mut Runner, mut random: SmallRng, clock: &Clock, samples: &Samples) -> Result<()> {
    machine::wake_this_thread_on_time();
    // Arrivals have their own stream, so that the offered load does not depend on the answers.
    let mut arrivals = SmallRng::from_rng(&mut random);
    let start = *clock.start.wait();
    let measured_from = start + clock.warm_up;
    let end = measured_from + clock.length;
    clock.sleep_until(start);

    let mut due = Some(Duration::ZERO);
    loop {
        due = due.and_then(|last| runner.pace.next_due(last, &mut arrivals));
        let intended = due.map_or_else(Instant::now, |due| start + due);
        if intended >= end || clock.failed.load(Relaxed) {
            clock.sleep_until(end + LINGER);
            return Ok(());
        }
        let (kind, _) = *runner.mix.choose_weighted(&mut arrivals, |&(_, weight)| weight)?;
        clock.sleep_until(intended);

        // What is still queued at the end is not run, but its wait so far counts: leaving it out would
        // flatter an overloaded system.
        let done = if Instant::now() < end {
            runner.program.operate(kind, &mut random).with_context(|| format!("{kind:?} failed"))?
        } else {
            Done::from(kind)
        };
        let now = Instant::now();
        let sample = Sample { done, latency: now - intended, served: now < end, scheduled: due.is_some() };
        // A backlog from the warm-up is not forgiven: whatever ends after it counts in full.
        if now >= measured_from {
            samples.lock().push(sample);
        }
    }
}

impl Clock {
    fn sleep_until(&self, time: Instant) {
        while let Some(left) = time.checked_duration_since(Instant::now())
            && !self.failed.load(Relaxed)
        {
            thread::sleep(left.min(LONGEST_SLEEP));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Report;
    use crate::args::tests::parse;

    struct Slow;

    impl Program for Slow {
        fn operate(&mut self, kind: Kind, _: &mut SmallRng) -> Result<Done> {
            thread::sleep(Duration::from_millis(20));
            Ok(kind.into())
        }
    }

    #[test]
    fn overload_shows_as_queueing_time_and_unserved_load() {
        let args = parse("lone --seconds 1");
        let runner = Runner { program: Box::new(Slow), mix: &[(Kind::Write, 1)], pace: Pace::steady(1000.0) };
        let report = Report::new(&args, &apply(&args, vec![runner]).unwrap().1);
        assert!(report.headline.p99_ms > 800.0, "{report}");
        assert!(report.served_share.unwrap() < 0.06, "{report}");
    }
}
