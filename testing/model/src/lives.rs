//! An inode's birth and deletion, while disks go back to old backups one after another.
//!
//! A tombstone is erased in the end, so the logs of a deleted inode look like those of one that is yet to be born. This
//! model checks that neither is taken for the other. Any number of stores go back, each to any copy that any server has
//! ever had, and each heals before the next. Once, a server that has no trace of the inode is sent such a copy late.
//!
//! Each round of messages is one step that reaches any of its servers, since [`entries`](crate::entries) has the races
//! within a round. A recovery appears only as long as none of its servers has heard of a commit.

use std::collections::BTreeSet;

use sixfold_protocol::{READ_QUORUM, SET_SIZE, WRITE_QUORUM};

use crate::search::{Model, Next, Promise, require};
use crate::set::Set;

/// No four servers agree that a deleted inode is alive.
pub const STAYS_DELETED: Promise = "a deleted inode never comes back";
/// One server's tombstone is believed by all, so none may have one while the inode lives.
pub const STAYS_ALIVE: Promise = "no tombstone deletes a living inode";
/// Copies in quarantine leave a quorum.
pub const CAN_BE_READ: Promise = "four servers can say what has become of the inode";

/// How many peers a repair must hear, and how many must lack an inode for it to count as forgotten.
const WITNESSES: usize = 3;

/// The bounds of a search.
#[derive(Clone, Copy, Debug)]
pub struct Lives {
    /// How many recoveries may run.
    pub recoveries: u8,
    /// A rule to break.
    pub flaw: Option<Flaw>,
}

/// Ways to weaken the rules. Each breaks a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A recovery runs on logs that are all blank.
    RecoverBlankLogs,
    /// A birth is tried again on blank logs.
    RetryBirth,
    /// A recovery adopts a birth from one server, although all the others lack it.
    AdoptLoneBirth,
    /// An old store keeps what it has only prepared of a forgotten inode.
    KeepPreparedCopy,
    /// An old store keeps its copy on the word of one peer.
    TrustOnePeer,
    /// An old store's copy in quarantine shows as partial.
    QuarantineAsPartial,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Replica {
    /// No trace, or a copy that has been written off.
    #[default]
    Blank,
    /// The birth is prepared: as the creator's own entry in epoch 0, or else as a recovery entry.
    Birth(u8),
    /// A recovery entry of this epoch is prepared, which deletes the inode.
    Deletion(u8),
    Alive,
    Tombstone,
    Quarantined,
}

impl Replica {
    fn is_living(self) -> bool {
        matches!(self, Self::Birth(_) | Self::Alive)
    }

    fn lacks_inode(self) -> bool {
        matches!(self, Self::Blank | Self::Deletion(_))
    }

    fn epoch(self) -> u8 {
        if let Self::Birth(epoch) | Self::Deletion(epoch) = self { epoch } else { 0 }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Standing {
    #[default]
    Intact,
    /// It has lost data, and votes on the inode. Its anti-entropy pass has not ended.
    Confirmed,
    Old,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Server {
    replica: Replica,
    standing: Standing,
}

/// What has been committed last.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Life {
    #[default]
    Unborn,
    Alive,
    Gone,
}

/// The whole system.
#[derive(Clone, Default, Hash)]
pub struct State {
    servers: [Server; SET_SIZE],
    life: Life,
    is_birth_sent: bool,
    has_straggled: bool,
    epoch: u8,
    /// Every copy that a backup may have.
    backups: BTreeSet<Replica>,
}

impl State {
    fn those(&self, test: impl Fn(Server) -> bool) -> Set {
        Set::below(SET_SIZE as u8).filter(|number| test(self.servers[usize::from(number)]))
    }

    fn replica(&self, number: u8) -> Replica {
        self.servers[usize::from(number)].replica
    }

    fn count(&self, among: Set, test: impl Fn(Replica) -> bool) -> usize {
        among.filter(|number| test(self.replica(number))).count()
    }

    fn voters(&self) -> Set {
        self.those(|server| server.standing != Standing::Old && server.replica != Replica::Quarantined)
    }

    fn store(&mut self, servers: Set, replica: Replica) {
        for number in servers.iter() {
            self.servers[usize::from(number)].replica = replica;
            self.backups.insert(replica);
        }
    }

    /// Every choice of at least `size` of these servers, but for those that differ only in naming.
    fn choices(&self, among: Set, size: usize) -> impl Iterator<Item = Set> {
        Set::quorums(size).filter(move |chosen| {
            let is_first_of_its_kind = |number: u8| {
                let alike = self.those(|server| server == self.servers[usize::from(number)]);
                alike.filter(|other| other < number && among.has(other)).without(*chosen).count() == 0
            };
            chosen.without(among).count() == 0 && chosen.iter().all(is_first_of_its_kind)
        })
    }
}

impl Model for Lives {
    type State = State;

    fn start(&self) -> State {
        State { backups: [Replica::Blank].into(), ..State::default() }
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        self.leader_steps(state, next);
        for answering in state.choices(state.voters(), READ_QUORUM) {
            self.recovery_steps(state, answering, next);
        }
        for number in
            state.choices(Set::below(SET_SIZE as u8), 1).filter(|one| one.count() == 1).flat_map(Set::iter)
        {
            fault_steps(state, number, next);
            erasure_step(state, number, next);
            for witnesses in state.choices(state.voters().without(Set::of(number)), WITNESSES) {
                let healed = self.repaired(state, state.servers[usize::from(number)], witnesses);
                next.step(format_args!("server {number} repairs itself from {witnesses:?}"), |state| {
                    state.servers[usize::from(number)] = healed;
                });
            }
        }
    }

    fn check(&self, state: &State) -> Result<(), Promise> {
        let is_alive = state.count(state.voters(), Replica::is_living) >= READ_QUORUM;
        require(state.life != Life::Gone || !is_alive, STAYS_DELETED)?;
        require(state.life != Life::Alive || !state.backups.contains(&Replica::Tombstone), STAYS_ALIVE)?;
        let quarantined = state.those(|server| server.replica == Replica::Quarantined);
        require(quarantined.count() <= SET_SIZE - READ_QUORUM, CAN_BE_READ)
    }

    fn sort(&self, state: &mut State) {
        state.servers.sort_unstable();
    }
}

impl Lives {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn leader_steps(&self, state: &State, next: &mut Next<State>) {
        let holding = |test: &dyn Fn(Replica) -> bool| state.voters().filter(|it| test(state.replica(it)));
        let blank = holding(&|replica| replica == Replica::Blank);
        if blank.count() >= WRITE_QUORUM && (!state.is_birth_sent || self.has(Flaw::RetryBirth)) {
            for reached in state.choices(blank, 0) {
                next.step(format_args!("the birth reaches {reached:?}"), |state| {
                    state.store(reached, Replica::Birth(0));
                    (state.is_birth_sent, state.life) = (true, Life::Unborn);
                });
            }
        }
        for &entry in &state.backups {
            let (life, replica) = match entry {
                Replica::Birth(_) if state.life == Life::Unborn => (Life::Alive, Replica::Alive),
                Replica::Deletion(_) if state.life != Life::Alive => (Life::Gone, Replica::Tombstone),
                Replica::Deletion(_) => (Life::Alive, Replica::Tombstone),
                _ => continue,
            };
            let holders = holding(&|replica| replica == entry);
            if let Some(first) = holders.iter().next().filter(|_| holders.count() >= WRITE_QUORUM) {
                next.step(format_args!("server {first} hears that {entry:?} is committed"), |state| {
                    state.store(Set::of(first), replica);
                    state.life = life;
                });
            }
        }
        for reached in state.choices(holding(&|replica| replica == Replica::Alive), WRITE_QUORUM) {
            next.step(format_args!("the inode is deleted on {reached:?}"), |state| {
                state.store(reached, Replica::Tombstone);
                state.life = Life::Gone;
            });
        }
    }

    /// Once the birth has been sent, a bare promise may call for a recovery even if no server has an entry.
    fn recovery_steps(&self, state: &State, answering: Set, next: &mut Next<State>) {
        let may_run = (state.is_birth_sent || self.has(Flaw::RecoverBlankLogs))
            && state.epoch < self.recoveries
            && state.count(answering, |replica| matches!(replica, Replica::Alive | Replica::Tombstone)) == 0;
        let Some(keeps) = self.keeps_birth(state, answering).filter(|_| may_run) else { return };
        let entry = if keeps { Replica::Birth(state.epoch + 1) } else { Replica::Deletion(state.epoch + 1) };
        for reached in state.choices(answering, 1) {
            next.step(
                format_args!("a recovery hears {answering:?}, and sends {entry:?} to {reached:?}"),
                |state| {
                    state.store(reached, entry);
                    state.epoch += 1;
                },
            );
        }
    }

    /// The verdict of a recovery, unless it must wait for more servers.
    fn keeps_birth(&self, state: &State, answering: Set) -> Option<bool> {
        let newest = answering.iter().map(|number| state.replica(number)).max_by_key(|it| it.epoch())?;
        let lacking = state.count(answering, Replica::lacks_inode);
        let holders = answering.count() - lacking;
        match newest {
            Replica::Deletion(_) => Some(false),
            Replica::Birth(1..) if self.has(Flaw::AdoptLoneBirth) => Some(true),
            Replica::Birth(1..) if lacking >= READ_QUORUM => Some(false),
            Replica::Birth(1..) => (holders > 1).then_some(true),
            _ if holders > SET_SIZE - READ_QUORUM => Some(true),
            // One of those that lack it may have lost it.
            _ => (lacking > 2).then_some(false),
        }
    }

    /// What becomes of a server that hears these peers.
    fn repaired(&self, state: &State, server: Server, witnesses: Set) -> Server {
        let (ours, is_old) = (server.replica, server.standing == Standing::Old);
        let count = |replica| state.count(witnesses, |theirs| theirs == replica);
        let newest = witnesses.iter().map(|number| state.replica(number)).max_by_key(|it| it.epoch());
        let decided = newest.filter(|&newest| newest.epoch() > 0 && count(newest) >= READ_QUORUM);
        let (lacking, holders) =
            (state.count(witnesses, Replica::lacks_inode), state.count(witnesses, Replica::is_living));
        let holders_min = if self.has(Flaw::TrustOnePeer) { 1 } else { 2 };
        let replica = match ours {
            Replica::Tombstone => ours,
            Replica::Blank if count(Replica::Tombstone) > 0 => ours,
            _ if count(Replica::Tombstone) > 0 => Replica::Tombstone,
            _ if lacking >= WITNESSES => self.set_aside(server),
            _ if is_old && ours != Replica::Blank && holders < holders_min => return server,
            _ if count(Replica::Alive) > 0 && (holders >= READ_QUORUM || ours.is_living()) => Replica::Alive,
            _ => decided
                .filter(|decided| ours != Replica::Alive && decided.epoch() > ours.epoch())
                .unwrap_or(ours),
        };
        let is_ahead = |theirs: Replica| match theirs {
            Replica::Alive => replica != Replica::Alive,
            Replica::Birth(0) => replica == Replica::Blank,
            _ => replica != Replica::Alive && theirs.epoch() > replica.epoch(),
        };
        let is_over =
            count(Replica::Tombstone) > 0 || lacking >= WITNESSES && count(Replica::Blank) >= WITNESSES;
        let standing = match state.count(witnesses, is_ahead) {
            _ if is_over => Standing::Intact,
            0 => Standing::Intact,
            _ if witnesses.count() >= READ_QUORUM && count(Replica::Alive) == 0 => {
                server.standing.min(Standing::Confirmed)
            }
            _ => server.standing,
        };
        Server { replica, standing }
    }

    /// What is left of a copy of an inode that three peers lack.
    fn set_aside(&self, Server { replica, standing }: Server) -> Replica {
        match replica {
            Replica::Alive if standing == Standing::Intact || self.has(Flaw::QuarantineAsPartial) => {
                Replica::Quarantined
            }
            Replica::Alive => Replica::Blank,
            Replica::Birth(_) if standing == Standing::Old && !self.has(Flaw::KeepPreparedCopy) => {
                Replica::Blank
            }
            _ => replica,
        }
    }
}

fn fault_steps(state: &State, number: u8, next: &mut Next<State>) {
    let are_all_intact = state.those(|server| server.standing != Standing::Intact).count() == 0;
    let is_blank = |number| state.replica(number) == Replica::Blank;
    let may_straggle = state.life == Life::Gone && !state.has_straggled && (0..SET_SIZE as u8).all(is_blank);
    for &replica in &state.backups {
        // Until something is committed, it matters who has had which entry.
        let may_have_had =
            state.life != Life::Unborn || [Replica::Blank, state.replica(number)].contains(&replica);
        if are_all_intact && may_have_had {
            next.step(format_args!("server {number} goes back to {replica:?}"), |state| {
                state.servers[usize::from(number)] = Server { replica, standing: Standing::Old };
            });
        }
        if may_straggle {
            next.step(format_args!("{replica:?} reaches server {number} late"), |state| {
                state.store(Set::of(number), replica);
                state.has_straggled = true;
            });
        }
    }
}

fn erasure_step(state: &State, number: u8, next: &mut Next<State>) {
    let needing = state.those(|server| !matches!(server.replica, Replica::Blank | Replica::Tombstone));
    if state.replica(number) == Replica::Tombstone && needing.count() == 0 {
        next.step(format_args!("server {number} erases its tombstone"), |state| {
            state.store(Set::of(number), Replica::Blank);
        });
    }
}
