//! What the inodes store, and how far each client has come.

use super::errand::Request;
use super::reader::Reader;
use super::tree::{IDS, Id, Inode, NAMES, Outcome, Tree, subdirectories};
use crate::search::Promise;
use crate::set::Set;

/// The most clients that a scenario has.
pub(super) const CLIENTS: usize = 3;
/// The most inodes that one attempt involves.
pub(super) const PARTS: usize = 4;
/// The part of the directory whose name is made, replaced or removed. It is always a decider.
pub(super) const DIRECTORY: usize = 0;
/// In a set of an inode's leases, the lease on its attributes. The lower numbers are its names.
pub(super) const ATTRIBUTES: u8 = NAMES;

/// A client, and one part of its attempt.
pub(super) type At = (usize, usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Edit {
    SetName {
        name: u8,
        from: Option<Id>,
        to: Option<Id>,
    },
    /// With the parent of a new directory.
    Birth(Id),
    Link,
    Unlink,
    /// With the directory's new parent.
    Move(Id),
    PauseNames,
}

impl Edit {
    pub(super) fn make(self, inode: &mut Inode) {
        match self {
            Self::SetName { name, to, .. } => inode.set_name(name, to),
            Self::Birth(parent) => *inode = Inode::born_in(parent),
            Self::Link => inode.links += 1,
            Self::Unlink => inode.links = inode.links.saturating_sub(1),
            Self::Move(parent) => inode.parent = parent,
            Self::PauseNames => {}
        }
    }

    pub(super) fn name(self) -> Option<u8> {
        if let Self::SetName { name, .. } = self { Some(name) } else { None }
    }

    pub(super) fn is_birth(self) -> bool {
        matches!(self, Self::Birth(_))
    }

    pub(super) fn added_links(self) -> i8 {
        match self {
            Self::SetName { from, to, .. } => subdirectories(to) as i8 - subdirectories(from) as i8,
            Self::Birth(_) | Self::Link => 1,
            Self::Unlink => -1,
            Self::Move(_) | Self::PauseNames => 0,
        }
    }

    pub(super) fn changes_stat(self) -> bool {
        self.added_links() != 0 || matches!(self, Self::Move(_))
    }
}

/// Why an inode has not voted. Of several reasons, the client heeds one that is not an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Refusal {
    Error(Outcome),
    /// A name does not lead where the client thought.
    Outdated,
    /// Another attempt may do better.
    Conflict,
}

/// How far the request for a vote has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Ballot {
    #[default]
    Unasked,
    /// The request is on its way, or is waiting at the inode.
    Asked,
    Voted,
    Refused(Refusal),
}

/// For which intents a vote waits. It is refused if it meets any other.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) enum Waits {
    #[default]
    Never,
    ForLowerRanks,
    Always,
}

/// What an attempt has to do with its home's queue for the target's name.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) enum Queueing {
    #[default]
    Never,
    /// It has only guessed its victim.
    Later,
    /// It has a place, with so many ahead of it.
    At(u8),
    /// It has lost its place.
    Dropped,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Intent {
    /// The verdict of a resolve that has run, but whose log entry is deferred and so can be lost.
    pub(super) resolved: Option<bool>,
}

/// One inode's part in an attempt.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Part {
    pub(super) inode: Id,
    /// The target's edit comes last.
    pub(super) edits: [Option<Edit>; 2],
    /// The parts that decide, as the request and the intent give them.
    pub(super) deciders: Set,
    pub(super) waits: Waits,
    pub(super) ballot: Ballot,
    /// The client will never get the answer.
    pub(super) is_unheard: bool,
    /// The client took this inode for the victim, and its place has since given it another.
    pub(super) is_wrong_guess: bool,
    pub(super) intent: Option<Intent>,
    /// The inode has raised its abort watermark above the attempt, or the new inode's lock term has ended.
    pub(super) is_barred: bool,
    /// The record in a decider's vote slot: the parts whose intents it commits.
    pub(super) record: Option<Set>,
    /// The deciders that have said yes to somebody who met this intent.
    pub(super) ayes: Set,
    /// Whether somebody has decided to drop this intent, and to carry it out. They may do so at any later time.
    pub(super) verdicts: [bool; 2],
}

impl Part {
    pub(super) fn edits(&self) -> impl Iterator<Item = Edit> + use<> {
        self.edits.into_iter().flatten()
    }

    /// The intent, as operations on the inode see it.
    pub(super) fn open_intent(&self) -> Option<Intent> {
        self.intent.filter(|intent| intent.resolved.is_none())
    }

    /// Whether there is an open intent with such an edit.
    pub(super) fn holds(&self, test: impl Fn(Edit) -> bool) -> bool {
        self.open_intent().is_some() && self.edits().any(test)
    }

    pub(super) fn has_remains(&self) -> bool {
        self.intent.is_some() || self.ballot == Ballot::Asked
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Attempt {
    /// Those without edits are spare.
    pub(super) parts: [Part; PARTS],
    pub(super) deciders: Set,
    pub(super) queueing: Queueing,
    /// What its place says that the target will lead to before it.
    pub(super) forecast: Option<Option<Id>>,
    /// How often its vote has been outdated in the first place.
    pub(super) races: u8,
    /// The directory has cleared its vote slots since the attempt began, and shows it.
    pub(super) is_pruned: bool,
    /// The parts that have ever voted. No rule may look at this or at the next field.
    pub(super) votes: Set,
    pub(super) is_committed: bool,
}

impl Attempt {
    pub(super) fn used(&self) -> impl Iterator<Item = (usize, &Part)> {
        self.parts.iter().enumerate().filter(|(_, part)| part.edits[0].is_some())
    }

    pub(super) fn has_remains(&self) -> bool {
        self.parts.iter().any(Part::has_remains)
    }
}

/// A walk from a moved directory's new parent to the root.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Walk {
    /// The moved directory's part.
    pub(super) part: u8,
    pub(super) at: Id,
    pub(super) path: Set,
    /// The path by which the walk before this one came to the moved directory.
    pub(super) last_path: Option<Set>,
    /// A directory that has been read before the walk has come to it, and its parent then.
    pub(super) ahead: Option<(Id, Id)>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) enum Stage {
    #[default]
    NotCalled,
    /// It is about to look its names up again. The error stands if they still lead to these.
    Retrying(Option<(Outcome, [Option<Id>; 2])>),
    Voting,
    Walking(Walk),
    /// It is about to take a place, or to ask the directory from that place.
    Queueing,
    /// The second decider's answer is lost. With what that decider has said since.
    InDoubt(Option<bool>),
    /// A `chmod` that waits for the intents that came before its pause.
    Pausing,
    Returned,
    Dead,
}

/// A client runs one call, in one attempt after another. It is the mount that has made the call, or a home.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Client {
    pub(super) stage: Stage,
    pub(super) attempt: Attempt,
    /// It stays at one, unless a flaw has ranks rise.
    pub(super) attempts: u8,
    /// What the attempt takes its names to lead to, unless those are only hints.
    pub(super) looked_up: Option<[Option<Id>; 2]>,
    /// The client and the part of an intent that has refused it. That intent must go before the next attempt.
    pub(super) awaits: Option<(u8, u8)>,
    /// If it earmarks its names, the count of attempts that the earmarks rank by.
    pub(super) earmark: Option<u8>,
    /// The client whose earmark has refused it. That earmark must go before the next attempt.
    pub(super) awaits_earmark: Option<u8>,
    /// It has found no use in a place.
    pub(super) shuns_queue: bool,
    /// If a home runs the call, how things stand between the mount and the directory.
    pub(super) request: Request,
    /// What the reference could have returned at some moment of the call. No rule may look at this.
    pub(super) allowed: Set,
}

/// The whole system.
#[derive(Clone, Default, Hash)]
pub struct State {
    /// What the logs have committed, apart from intents.
    pub(super) stored: Tree,
    /// The reference, on which each call has run at the moment of its commit. No rule may look at this.
    pub(super) truth: Tree,
    pub(super) clients: [Client; CLIENTS],
    pub(super) reader: Reader,
    /// By inode, the parts that some mount has a read lease on.
    pub(super) leases: [Set; IDS.len()],
    /// A promise that the last step has broken.
    pub(super) broken: Option<Promise>,
}

impl State {
    pub(super) fn part(&self, (client, part): At) -> &Part {
        &self.clients[client].attempt.parts[part]
    }

    pub(super) fn part_mut(&mut self, (client, part): At) -> &mut Part {
        &mut self.clients[client].attempt.parts[part]
    }

    /// The parts that have an intent in a log.
    pub(super) fn intents(&self) -> impl Iterator<Item = (At, &Part)> {
        let all = (0..CLIENTS * PARTS).map(|index| (index / PARTS, index % PARTS));
        all.map(|at| (at, self.part(at))).filter(|(_, part)| part.intent.is_some())
    }

    pub(super) fn intents_on(&self, inode: Id) -> impl Iterator<Item = (At, &Part)> {
        self.intents().filter(move |(_, part)| part.inode == inode)
    }

    pub(super) fn is_held(&self, inode: Id, test: impl Fn(Edit) -> bool) -> bool {
        self.intents_on(inode).any(|(_, part)| part.holds(&test))
    }

    /// An inode as operations see it: with the resolves that have run, whether or not they are committed.
    pub(super) fn view(&self, id: Id) -> Inode {
        self.view_with(id, |_, intent| intent.resolved == Some(true))
    }

    /// What is stored, with the intents that pass a test carried out.
    pub(super) fn view_with(&self, id: Id, is_made: impl Fn(usize, Intent) -> bool) -> Inode {
        let mut inode = self.stored[id];
        for ((client, _), part) in self.intents_on(id) {
            if part.intent.is_some_and(|intent| is_made(client, intent)) {
                part.edits().for_each(|edit| edit.make(&mut inode));
            }
        }
        inode
    }

    /// Commits an inode's deferred resolves, as any log entry does.
    pub(super) fn commit_deferred(&mut self, id: Id) {
        self.stored[id] = self.view(id);
        for part in self.parts_on(id) {
            part.intent = part.open_intent();
        }
    }

    pub(super) fn parts_on(&mut self, id: Id) -> impl Iterator<Item = &mut Part> {
        let all = self.clients.iter_mut().flat_map(|client| &mut client.attempt.parts);
        all.filter(move |part| part.inode == id)
    }

    /// Drops a client's earmarks, and lays new ones if there is a rank for them.
    pub(super) fn set_earmark(&mut self, client: usize, earmark: Option<u8>) {
        self.clients[client].earmark = earmark;
        for other in &mut self.clients {
            other.awaits_earmark.take_if(|it| usize::from(*it) == client);
        }
    }

    pub(super) fn require(&mut self, kept: bool, promise: Promise) {
        self.broken = self.broken.or((!kept).then_some(promise));
    }
}
