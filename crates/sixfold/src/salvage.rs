//! `sixfold heal --salvage`: says what a salvage would keep and lose, asks, and gives the servers its plan.
//!
//! Until the operator has agreed, the servers are only read. They are then given the very [`Plan`] from which the
//! forecast was made, and refuse it if any of them has restarted since.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use std::{fmt, thread};

use anyhow::{Context, Result, bail, ensure};
use sixfold_protocol::generation::{Greeting, Loss};
use sixfold_protocol::inventory::Cursor;
use sixfold_protocol::metadata::Life;
use sixfold_protocol::query::{Answer, Health, INSPECT_MAX, Inspected, Query};
use sixfold_protocol::salvage::{Copies, Fate, KeptCopy, Plan, Role, Step, picture, sides};
use sixfold_protocol::{DATA_FRAGMENTS, InodeId, SET_SIZE, ServerId, SetId, Version};

use crate::process::{Progress, confirm};
use crate::survey::{POLL_EVERY, Survey};
use crate::words::name_servers;

/// How many inodes of each kind a forecast names.
const NAMED_MAX: usize = 10;
/// The servers begin after one sync each, and one exchange of greetings.
const BEGUN_WITHIN: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Args {
    /// Bring back a set in which several servers have lost data, from what its folders hold now. With --keep, this also ends a dispute.
    ///
    /// Every file gets the newest version that any of the kept stores has. Parts of it that are on fewer than four
    /// servers are lost, and reading them fails. The command first says what it would keep and lose, and asks. Put back
    /// all the newest folders that you can find before you agree. Each server then keeps a copy of its store, in a folder
    /// sixfold-kept.N, with which the salvage can be taken back.
    // Gains a set that works again, at the price of what it forecasts as lost; there is no figure for that. Off because
    // the right folders may yet be found. Turn it on when `status` asks for it. See journal/decisions/salvage.md.
    #[arg(long, value_name = "SET", group = "decision")]
    salvage: Option<u16>,
    /// End a set's dispute by erasing the disputed changes, and erase the copies in quarantine.
    ///
    /// These may be the last copies of writes that were acknowledged. The command first says what it would erase, and asks.
    // Gains files that can be used again, and the room of the copies. Off because those may be the last. Turn it on once you
    // know that the other stores are the right ones. See journal/decisions/salvage.md.
    #[arg(long, value_name = "SET", group = "decision", conflicts_with_all = ["keep", "right_folders"])]
    give_up: Option<u16>,
    /// The servers whose stores are right. The other stores keep only what agrees with these.
    ///
    /// This is needed if some folders have served in place of others, or were rebuilt in their place by a salvage.
    #[arg(long, value_name = "SERVERS", value_delimiter = ',', requires = "salvage")]
    keep: Vec<u16>,
    /// No folder has been swapped or restored: the set has stopped because somebody with a server's credential lied.
    ///
    /// Without this, a write that was under way may have been acknowledged by stores that have lost it. It is then kept
    /// even if it cannot be decoded. With this it is dropped, so an acknowledged write is lost silently if you are wrong.
    // Gains the stripes under unacknowledged writes, which 7 of 600 simulated attacks otherwise lost. Off because no
    // server can tell a lie from a restored disk. Turn it on only if you know that every folder is the right one. See
    // journal/bugs/checks/bugs-found.md.
    #[arg(long, requires = "salvage", conflicts_with = "keep")]
    right_folders: bool,
    /// Have no server keep a copy of its store first. What the salvage overwrites or erases is then gone for good.
    // Gains a salvage on a disk that has no room for a second index. Off because the copies are the only way back. Turn it
    // on once you have copied the folders elsewhere. See journal/decisions/kept-copies.md.
    #[arg(long, requires = "salvage")]
    no_copy: bool,
    /// Salvage, give up or admit without asking.
    // Gains a salvage that a script can run; nothing was measured. Off because a salvage can lose data for good. Turn
    // it on once you have read the forecast. See journal/decisions/salvage.md.
    #[arg(long, requires = "decision")]
    pub force: bool,
}

/// Returns once all six servers have the plan, which they carry out by themselves. Gives how long the operator
/// took to answer, and the servers to copy their stores.
pub(crate) fn begin(args: &Args, survey: &Survey) -> Result<Duration> {
    if let Some(set) = args.give_up {
        return crate::give_up::run(SetId(set), args.force, survey);
    }
    let Some(id) = args.salvage.map(SetId) else { return Ok(Duration::ZERO) };
    survey.check_set(id)?;
    let set = Set { survey, id };
    if set.is_being_salvaged(&args.keep)? {
        eprintln!("Set {id} is being salvaged already. Waiting for that to finish.");
        return Ok(Duration::ZERO);
    }
    // If most stores have gone back unnoticed the set is sound, and the others have the newer files in quarantine.
    let takes_back =
        |server: ServerId, it: &Health| args.keep.contains(&server.0) && it.quarantined > it.forgotten;
    let health = set.health()?;
    let takes_back = id.servers().zip(&health).any(|(server, it)| takes_back(server, it));
    let is_sound = !health.iter().any(Health::may_need_salvage);
    if is_sound && !takes_back {
        // Whoever names another side than the last salvage has kept expects a change.
        let mut plans = set.greetings()?.into_iter().filter_map(|server| server.superblock.salvage);
        ensure!(
            plans.all(|(_, plan)| set.is_as_named(plan, &args.keep))
                || health.iter().all(|it| it.kept_copies.is_empty()),
            "set {id} is sound, so nothing has been changed. To take a salvage back, first stop its servers, and put \
             the sixfold-store in each one's sixfold-kept.N in the place of its own"
        );
        eprintln!("No server of set {id} has lost data, so there is nothing to salvage.");
        return Ok(Duration::ZERO);
    }
    let forecast = set.forecast(args)?;
    // In a sound set, ordinary repair would spread the copies that leave the quarantine while the salvage erased them.
    if is_sound && (forecast.writes_off_whole || !forecast.plan.roles.contains(&Role::Rejected)) {
        let holders = id.servers().zip(&health).filter(|(_, it)| it.quarantined > it.forgotten);
        bail!(
            "set {id} is sound, and this --keep would not bring back what is in quarantine on {}. Nothing has been \
             changed. Name only the servers of the side that you want back",
            name_servers(Vec::from_iter(holders.map(|(server, _)| server)))
        );
    }
    eprintln!("{forecast}");
    let asked = Instant::now();
    if !args.force {
        confirm("Salvage the set?", "Add --force to salvage without being asked")?;
        ensure!(
            set.forecast(args)?.loses_the_same_as(&forecast),
            "set {id} has changed since that was worked out. Nothing has been changed; run this again"
        );
    }
    if !args.no_copy {
        set.keep_copies()?;
    }
    let waited = asked.elapsed();
    set.hand_over(forecast.plan).map(|()| waited)
}

struct Set<'a> {
    survey: &'a Survey,
    id: SetId,
}

impl Set<'_> {
    fn greetings(&self) -> Result<[Greeting; SET_SIZE]> {
        self.ask(&Query::Superblock, |answer| match answer {
            Answer::Greeting(greeting) => Some(*greeting),
            _ => None,
        })
    }

    /// Whether all six servers follow one plan, which is unfinished, and keeps these stores if any are named.
    fn is_being_salvaged(&self, keep: &[u16]) -> Result<bool> {
        let salvages = self.greetings()?.map(|server| server.superblock.salvage);
        let Some((_, plan)) = salvages.into_iter().flatten().find(|(step, _)| *step != Step::Done) else {
            return Ok(false);
        };
        Ok(salvages.iter().all(|salvage| salvage.is_some_and(|(_, followed)| followed == plan))
            && self.is_as_named(plan, keep))
    }

    fn is_as_named(&self, plan: Plan, keep: &[u16]) -> bool {
        let agrees = |it: ServerId| keep.contains(&it.0) == (plan.roles[it.slot()] != Role::Rejected);
        keep.is_empty() || self.id.servers().all(agrees)
    }

    fn forecast(&self, args: &Args) -> Result<Forecast> {
        let servers = picture(self.greetings()?, self.greetings()?)
            .with_context(|| format!("a server of set {} has restarted; run this again", self.id))?;
        let (plan, mixes_sides) = if args.right_folders {
            (Plan::for_right_folders(&servers), false)
        } else {
            let kept = self.choose(&args.keep, &servers)?;
            let is_one_side = sides(&servers).iter().any(|side| kept.iter().all(|slot| side.contains(slot)));
            (Plan::keeping(&kept, &servers), !is_one_side)
        };
        let set_aside = servers.each_ref().map(|server| server.superblock.loss == Some(Loss::Damaged));
        let health = self.health()?;
        let damaged = (health.each_ref())
            .map(|health| health.loss == Some(Loss::Damaged) || health.repairable + health.unrepairable > 0);
        let mut forecast = Forecast {
            set: self.id,
            plan,
            mixes_sides,
            damaged,
            set_aside,
            forgotten: health.iter().map(|health| health.forgotten).sum(),
            whole: 0,
            writes_off_whole: false,
            losses: Losses::default(),
        };
        let mut cursor = Cursor::over_all_buckets();
        while let Some(scope) = cursor.scope() {
            let mut held = self.ask(&Query::Holdings(scope), |answer| match answer {
                Answer::Inventory(page) => Some(page),
                _ => None,
            })?;
            cursor.advance(&mut held);
            let mut copies = plan.copies_in(&held);
            copies.remove(&InodeId::counter(self.id));
            copies.retain(|&inode, copies| forecast.add_unless_short(inode, copies));
            let short = Vec::from_iter(copies.keys().copied());
            for piece in short.chunks(INSPECT_MAX) {
                let views = self.inspect(piece)?;
                for (index, &inode) in piece.iter().enumerate() {
                    forecast.add_short(
                        inode,
                        &copies[&inode],
                        views.each_ref().map(|views| views.get(index)),
                    );
                }
            }
        }
        Ok(forecast)
    }

    fn inspect(&self, inodes: &[InodeId]) -> Result<[Vec<Inspected>; SET_SIZE]> {
        self.ask(&Query::Inspect(inodes.to_vec()), |answer| match answer {
            Answer::Inspected(views) => Some(views),
            _ => None,
        })
    }

    /// The slots of the stores to keep: those that the operator has named, or else the set's only side.
    fn choose(&self, keep: &[u16], servers: &[Greeting; SET_SIZE]) -> Result<Vec<usize>> {
        let (id, named) = (self.id, keep.iter().copied().map(ServerId));
        if let Some(stranger) = named.clone().find(|server| server.set() != id) {
            bail!("server {stranger} is not in set {id}");
        }
        let choice = |side: &Vec<usize>| {
            let servers = Vec::from_iter(side.iter().map(|&slot| id.server(slot).to_string()));
            format!("\n  --keep {}", servers.join(","))
        };
        match &sides(servers)[..] {
            _ if !keep.is_empty() => Ok(named.map(ServerId::slot).collect()),
            [_] if servers.iter().any(|server| server.superblock.disputes.open().is_some()) => {
                let health = self.health()?;
                let (ahead, others): (Vec<_>, Vec<_>) =
                    (0..SET_SIZE).partition(|&slot| health[slot].disputed > 0);
                bail!(
                    "a change is disputed in set {id}, so name the servers to keep. Nothing has been changed. Put back \
                     all the right folders that you have. These go on without the change, and any second group has it:{}",
                    String::from_iter([others, ahead].iter().filter(|it| !it.is_empty()).map(choice))
                )
            }
            [only] => Ok(only.clone()),
            sides => bail!(
                "the folders of set {id} do not belong together: some have served in place of others, or were \
                 rebuilt in their place. Nothing has been changed. Put back all the right folders that you have, \
                 and name their servers with --keep to see what a salvage would do. These groups agree:{}",
                String::from_iter(sides.iter().map(choice))
            ),
        }
    }

    /// Returns once each server has a copy of its store, however long that takes.
    fn keep_copies(&self) -> Result<()> {
        let (order, mut progress) = (Query::KeepCopy(sixfold_transport::random()), Progress::start());
        let outcomes = loop {
            let outcomes = self.ask(&order, |answer| match answer {
                Answer::KeptCopy(outcome) => Some(outcome),
                _ => None,
            })?;
            let awaited =
                Vec::from_iter(self.id.servers().filter(|it| outcomes[it.slot()] == KeptCopy::Awaited));
            if awaited.is_empty() {
                break outcomes;
            }
            progress.tell(|| format!("waiting for {} to keep a copy", name_servers(awaited)));
            thread::sleep(POLL_EVERY);
        };
        let (mut made, mut failures) = (BTreeMap::<_, Vec<_>>::new(), String::new());
        for (server, outcome) in self.id.servers().zip(outcomes) {
            match outcome {
                KeptCopy::Made(name) => made.entry(name).or_default().push(server),
                KeptCopy::Failed(why) => {
                    failures +=
                        &format!("server {server} cannot keep a copy of its store: {}; ", why.escape_debug())
                }
                KeptCopy::Awaited => {}
            }
        }
        for (name, servers) in made {
            eprintln!(
                "The store as it is now is kept in {} on {}.",
                name.escape_debug(),
                name_servers(servers)
            );
        }
        ensure!(
            failures.is_empty(),
            "{failures}nothing has been salvaged. Make room there, or copy the folders elsewhere and add --no-copy"
        );
        Ok(())
    }

    /// Waits until every server has begun, so that none can pass for healed before the salvage is over.
    fn hand_over(&self, plan: Plan) -> Result<()> {
        let id = self.id;
        let called_off =
            format!("a server of set {id} has restarted, or another salvage has begun; run this again");
        let taken = self.ask(&Query::Salvage(plan), |answer| Some(answer == Answer::Done))?;
        ensure!(taken == [true; SET_SIZE], called_off);
        let deadline = Instant::now() + BEGUN_WITHIN;
        while self.greetings()?.iter().any(|server| server.superblock.timelines.begun < plan.timeline) {
            ensure!(
                Instant::now() < deadline,
                "the servers of set {id} have the plan, and will begin once all six have saved it and reach each \
                 other; see `sixfold status`"
            );
            thread::sleep(POLL_EVERY);
        }
        Ok(())
    }

    fn health(&self) -> Result<[Health; SET_SIZE]> {
        self.ask(&Query::Health, |answer| match answer {
            Answer::Health(health) => Some(*health),
            _ => None,
        })
    }

    /// The answers of all six servers, by slot.
    fn ask<T>(&self, query: &Query, pick: fn(Answer) -> Option<T>) -> Result<[T; SET_SIZE]> {
        let (id, servers) = (self.id, Vec::from_iter(self.id.servers()));
        let answers =
            servers.iter().zip(self.survey.ask_patiently(&servers, query, pick)).map(|(server, answer)| {
                answer.with_context(|| {
                    format!("a salvage needs all six servers of set {id}, but server {server}")
                })
            });
        Ok(answers.collect::<Result<Vec<T>>>()?.try_into().ok().expect("a set has six servers"))
    }
}

/// What a plan would make of a set's files.
struct Forecast {
    set: SetId,
    plan: Plan,
    mixes_sides: bool,
    /// By slot, the stores that have found damage. Versions do not show which fragments they lack.
    damaged: [bool; SET_SIZE],
    /// By slot, the stores that may have started empty beside a folder with their data.
    set_aside: [bool; SET_SIZE],
    /// The copies in quarantine that are no evidence of their inodes.
    forgotten: u64,
    /// How many files and directories lose nothing that the kept stores have.
    whole: u64,
    /// Whether it takes for deleted an inode that is on enough stores to be read.
    writes_off_whole: bool,
    losses: Losses,
}

#[derive(Default, PartialEq)]
struct Losses {
    short_of_fragments: Inodes,
    written_off: Inodes,
    /// Inodes of which a rejected store has a version that no kept store has.
    discarded: Inodes,
}

/// A count of inodes, with the first few.
#[derive(Default, PartialEq)]
struct Inodes {
    count: usize,
    named: Vec<InodeId>,
}

impl Forecast {
    /// Returns true, and leaves the inode to [`add_short`](Self::add_short), if it is a file on too few stores.
    fn add_unless_short(&mut self, inode: InodeId, copies: &Copies) -> bool {
        let holders = copies.0.iter().filter(|(_, copy)| copy.last != Version::ZERO).count();
        if copies.is_gone() {
            self.writes_off_whole |= holders >= DATA_FRAGMENTS;
            self.losses.written_off.add(inode);
            return false;
        }
        if (0..SET_SIZE).any(|slot| copies.fate(slot) == Fate::Discarded) {
            self.losses.discarded.add(inode);
        }
        // A directory has no stripes, so one copy of it is enough.
        let is_short = copies.is_short_of_fragments(self.damaged) && !inode.is_directory();
        self.whole += u64::from(!is_short);
        is_short
    }

    /// A file that is on too few stores loses nothing if it has been deleted, or has no stripes. Only its metadata shows that.
    fn add_short(&mut self, inode: InodeId, copies: &Copies, views: [Option<&Inspected>; SET_SIZE]) {
        let kept = || (0..SET_SIZE).filter(|&slot| self.plan.roles[slot] != Role::Rejected);
        let newest = kept().map(|slot| copies.0[slot].1.last).max().unwrap_or_default();
        let views = || kept().filter_map(|slot| views[slot]);
        if views().any(|view| view.metadata.life == Life::Gone) {
            return;
        }
        if views().any(|view| view.replica_state.committed == newest && view.metadata.stripes == 0) {
            self.whole += 1;
        } else {
            self.losses.short_of_fragments.add(inode);
        }
    }

    /// A set that still has five voters may gain and lose whole files while the operator thinks.
    fn loses_the_same_as(&self, other: &Self) -> bool {
        (self.plan, &self.losses) == (other.plan, &other.losses)
    }
}

impl Inodes {
    fn add(&mut self, inode: InodeId) {
        self.count += 1;
        self.named.extend((self.count <= NAMED_MAX).then_some(inode));
    }
}

impl fmt::Display for Inodes {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let named = Vec::from_iter(self.named.iter().map(InodeId::to_string)).join(", ");
        match self.count {
            0 => write!(f, "none"),
            count @ ..=NAMED_MAX => write!(f, "{count} (by inode number: {named})"),
            count => write!(f, "{count} (by inode number: {named}, and others)"),
        }
    }
}

impl fmt::Display for Forecast {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Losses { short_of_fragments, written_off, discarded } = &self.losses;
        writeln!(f, "A salvage of set {} would use its stores like this:", self.set)?;
        for (role, words) in [
            (Role::Complete, "kept, with nothing missing"),
            (Role::Incomplete, "kept, with data missing"),
            (Role::Rejected, "rejected, but for what agrees with the kept stores"),
        ] {
            let servers =
                Vec::from_iter(self.set.servers().filter(|server| self.plan.roles[server.slot()] == role));
            if !servers.is_empty() {
                writeln!(f, "  {}: {words}", name_servers(servers))?;
            }
        }
        if self.mixes_sides {
            writeln!(
                f,
                "Warning: the kept folders do not belong together. Where they differ, the version with the higher \
                 epoch overwrites the other, and may be the wrong one."
            )?;
        }
        let damaged = Vec::from_iter(self.set.servers().filter(|server| self.damaged[server.slot()]));
        if !damaged.is_empty() && short_of_fragments.count > 0 {
            writeln!(
                f,
                "Damage has been found on {}. A file that needs fragments from there counts as one that may be \
                 unreadable, in any part.",
                name_servers(damaged)
            )?;
        }
        let set_aside = Vec::from_iter(self.set.servers().filter(|server| self.set_aside[server.slot()]));
        if !set_aside.is_empty() {
            writeln!(
                f,
                "A salvage uses nothing in a folder sixfold-damaged.N. Look for one on {}, whose logs say what was \
                 wrong. If a backup was copied over a store, empty the data folder and restore it again instead.",
                name_servers(set_aside)
            )?;
        }
        // A change is on all stores but one.
        if self.plan.roles.iter().filter(|&&role| role == Role::Complete).count() < 2 {
            writeln!(
                f,
                "Warning: fewer than two stores have nothing missing. Files and writes that no store has any more \
                 are lost, and cannot be counted below."
            )?;
        }
        if self.whole == 0 && short_of_fragments.count == 0 {
            writeln!(f, "Warning: the kept stores have no file or directory. The set would be EMPTY.")?;
        }
        writeln!(f, "Files and directories that come back as the kept stores have them: {}.", self.whole)?;
        writeln!(
            f,
            "Files that come back, but whatever their latest writes have changed may be unreadable: {short_of_fragments}."
        )?;
        write!(f, "Files and directories that are taken for deleted, and erased: {written_off}.")?;
        if self.forgotten > 0 {
            write!(
                f,
                "\nCopies in quarantine that are erased too, unless their files come back: {}.",
                self.forgotten
            )?;
        }
        if self.plan.roles.contains(&Role::Rejected) {
            write!(
                f,
                "\nFiles and directories whose other version on the rejected stores is overwritten: {discarded}."
            )?;
        }
        Ok(())
    }
}
