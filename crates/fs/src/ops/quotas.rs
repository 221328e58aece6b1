//! The list of quotas, which is an item of set 0's counter, and what a project means to an inode.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::Deserialize;
use sixfold_log::{Growth, Properties};
use sixfold_protocol::id::ProjectId;
use sixfold_protocol::project::PROJECTS_MAX;
use sixfold_protocol::read_lease::Part;
use sixfold_protocol::validate::{Checked, Sender};
use sixfold_protocol::{InodeId, STRIPE, wire};

use super::{Op, Operation, Step, View};
use crate::Error;
use crate::inode::{Attrs, InodeState, Life, Refill};
use crate::item::Family;

/// A limit that nothing reaches.
pub const UNLIMITED: u64 = u64::MAX;
/// A quota counts against so many of those around it. A faulty client can make them a loop.
const NESTING_MAX: usize = 32;
/// The keys of the two lists: of the trees that exist, and of those that were deleted with their quotas.
const LIVE: &[u8] = &[];
const DELETED: &[u8] = &[1];

/// All the quotas.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Quotas {
    /// Counts the changes of the list.
    pub edition: u64,
    /// The id that was given out last. They go round, since a file that is open may outlive its project.
    pub latest: ProjectId,
    pub projects: BTreeMap<ProjectId, Project>,
}

/// A tree that has a quota.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Project {
    pub top: InodeId,
    /// The project around it.
    pub parent: ProjectId,
    /// The limits, which cover the projects within it too.
    pub bytes: u64,
    pub files: u64,
    pub stage: Stage,
}

/// Which project the inodes of a project's tree have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum Stage {
    /// They are being given this one.
    Counting,
    Counted,
    /// They are being given its parent, and its limits count no more.
    Ending,
}

/// What an administrator asks about a directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum Order {
    /// Changes nothing. It is about the nearest quota around the directory.
    Show,
    /// Sets the limits that are given, and gives the directory a quota if it has none.
    Limit { bytes: Option<u64>, files: Option<u64> },
    /// Has the servers go through the tree again.
    Recount,
    /// Takes the quota away.
    Remove,
    /// Changes nothing. It is about the quota with the next id, wherever that is.
    Next(ProjectId),
}

/// A quota and its use.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Report {
    /// Its id.
    pub id: ProjectId,
    /// Its top and its limits.
    pub project: Project,
    /// The data in the tree, in whole stripes.
    pub bytes: u64,
    /// The inodes in the tree, with its top.
    pub files: u64,
    /// Where the top is in the volume, if any path leads there.
    pub path: Option<String>,
}

impl Quotas {
    /// The project whose top this is.
    pub fn at(&self, top: InodeId) -> Option<(ProjectId, Project)> {
        self.projects.iter().find(|(_, project)| project.top == top).map(|(id, project)| (*id, *project))
    }

    /// A project, and those around it.
    pub fn around(&self, id: ProjectId) -> impl Iterator<Item = (ProjectId, Project)> {
        let find = |id| Some((id, *self.projects.get(&id)?));
        std::iter::successors(find(id), move |(_, project)| find(project.parent)).take(NESTING_MAX)
    }

    fn of(inode: &mut View, list: &[u8]) -> Step<Self> {
        if inode.id() != InodeId::VOLUME {
            return Err(Error::Invalid.into());
        }
        let key = Family::Quotas.key(list);
        Ok(inode.item(&key)?.map(|value| inode.decode(&key, &value)).transpose()?.unwrap_or_default())
    }

    fn add(&mut self, top: InodeId, parent: ProjectId) -> Result<ProjectId, Error> {
        let mut ids = (1..=u16::MAX).map(|step| ProjectId(self.latest.0.wrapping_add(step)));
        let free = ids.find(|id| *id != ProjectId(0) && !self.projects.contains_key(id));
        self.latest = free.filter(|_| self.projects.len() < PROJECTS_MAX).ok_or(Error::TooManyLinks)?;
        let project = Project { top, parent, bytes: UNLIMITED, files: UNLIMITED, stage: Stage::Counting };
        self.projects.insert(self.latest, project);
        Ok(self.latest)
    }

    /// Adds a project, and forgets the oldest if there are too many.
    fn remember(&mut self, id: ProjectId, project: Project) {
        self.projects.insert(id, project);
        if self.projects.len() > PROJECTS_MAX {
            let oldest = self.projects.keys().copied().max_by_key(|it| id.0.wrapping_sub(it.0));
            self.projects.retain(|it, _| Some(*it) != oldest);
        }
    }

    fn edit(&mut self, edit: EditQuotas) -> Result<(), Error> {
        match edit {
            EditQuotas::Limit { top, parent, bytes, files } => {
                let id = self.at(top).map_or_else(|| self.add(top, parent), |(id, _)| Ok(id))?;
                self.projects.entry(id).and_modify(|it| {
                    (it.bytes, it.files) = (bytes.unwrap_or(it.bytes), files.unwrap_or(it.files));
                    it.stage = if it.stage == Stage::Ending { Stage::Counting } else { it.stage };
                });
            }
            EditQuotas::Adopt { id, parent } => {
                _ = self.projects.entry(id).and_modify(|it| it.parent = parent)
            }
            EditQuotas::Advance { id, from, to } => {
                let Some(project) = self.projects.get_mut(&id).filter(|it| it.stage == from) else {
                    return Ok(());
                };
                match (to, project.parent) {
                    (Some(stage @ Stage::Ending), _) => {
                        *project = Project { bytes: UNLIMITED, files: UNLIMITED, stage, ..*project }
                    }
                    (Some(stage), _) => project.stage = stage,
                    (None, parent) => {
                        self.projects.remove(&id);
                        self.projects
                            .values_mut()
                            .filter(|it| it.parent == id)
                            .for_each(|it| it.parent = parent);
                    }
                }
            }
        }
        Ok(())
    }
}

/// Gives the encoded [`Quotas`].
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct ReadQuotas;

impl Operation for ReadQuotas {
    type Output = Bytes;
    const PROPERTIES: Properties = super::ReadCatalog::PROPERTIES;
    no_limits!();

    fn apply(&self, inode: &mut View) -> Step<Bytes> {
        Ok(wire::encode(&Quotas::of(inode, LIVE)?).into())
    }
}

/// Gives the encoded [`Quotas`] that the latest deleted trees had, for a restore. No snapshot has the lists.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct ReadQuotasOfDeleted;

impl Operation for ReadQuotasOfDeleted {
    type Output = Bytes;
    const PROPERTIES: Properties = ReadQuotas::PROPERTIES;
    no_limits!();

    fn apply(&self, inode: &mut View) -> Step<Bytes> {
        Ok(wire::encode(&Quotas::of(inode, DELETED)?).into())
    }
}

/// Changes the [`Quotas`], and gives them encoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum EditQuotas {
    /// Sets the limits that are given. If the directory has no project, it gets one within `parent`.
    Limit { top: InodeId, parent: ProjectId, bytes: Option<u64>, files: Option<u64> },
    /// Takes a project that is at the stage `from` to another, or off the list.
    Advance { id: ProjectId, from: Stage, to: Option<Stage> },
    /// Notes that a project lies within another.
    Adopt { id: ProjectId, parent: ProjectId },
}

impl Operation for EditQuotas {
    type Output = Bytes;
    const PROPERTIES: Properties = super::EditCatalog::PROPERTIES;

    fn validate(&self, _: Sender) -> Checked {
        Ok(())
    }

    fn apply(&self, inode: &mut View) -> Step<Bytes> {
        let old = Quotas::of(inode, LIVE)?;
        let mut new = old.clone();
        new.edit(*self)?;
        if new != old {
            inode.check_room(Growth::Slight)?;
            new.edition = old.edition.wrapping_add(1);
            if let Self::Advance { id, from: Stage::Counting | Stage::Counted, to: None } = *self {
                let mut deleted = Quotas::of(inode, DELETED)?;
                deleted.remember(id, old.projects[&id]);
                inode.store_item(Family::Quotas.key(DELETED), Some(wire::encode(&deleted).into()));
            }
            inode.store_item(Family::Quotas.key(LIVE), Some(wire::encode(&new).into()));
        }
        Ok(wire::encode(&new).into())
    }
}

/// Gives an inode a project. Backups go by the ctime, so that stays.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Label(pub ProjectId);

impl Operation for Label {
    type Output = ();
    const PROPERTIES: Properties = Properties::IDEMPOTENT_WRITE;
    no_limits!(0);

    fn changes(&self) -> Vec<Part> {
        vec![Part::Stable]
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        let attrs = inode.attrs()?;
        if attrs.project != self.0 {
            // A listing that follows must show all that has come in under the old project.
            inode.wait_under_pause(|edit| edit.name().is_some())?;
            inode.check_room(Growth::Slight)?;
            inode.state_mut().life = Life::Alive(Attrs { project: self.0, ..attrs });
            inode.state_mut().permissions_changed_after = Some(inode.seq());
        }
        Ok(())
    }
}

/// Gives how many bytes of a file's holes its mappings may fill before their mount saves the stores, and asks again. That is
/// [`UNLIMITED`] outside any project.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct RoomForHoles;

impl RoomForHoles {
    /// A mapping's slack, within a quota.
    pub const SLACK: u64 = 16 << 20;
    /// Over the quota, a mount can tell only by serving some pages that they are for stores.
    pub const TRIAL: u64 = 1 << 20;
}

impl Operation for RoomForHoles {
    type Output = u64;
    const PROPERTIES: Properties = Properties::READ;
    no_limits!();

    fn apply(&self, inode: &mut View) -> Step<u64> {
        let Attrs { project, stripes, mtime, .. } = inode.file()?;
        let refill = inode.refill(project).map_or(0, |refill| refill.stripes.saturating_sub(stripes));
        Ok(match project {
            ProjectId(0) => UNLIMITED,
            _ if !inode.is_overdrawn(project) => Self::SLACK,
            _ if refill > 0 => refill.saturating_mul(STRIPE as u64).clamp(Self::TRIAL, Self::SLACK),
            _ if inode.has_been_overdrawn(project, mtime) => 0,
            _ => Self::TRIAL,
        })
    }
}

impl View<'_, '_> {
    /// Fails if the inode's project may get no more data, and the file would have more `stripes` than it may fill again.
    pub(super) fn check_quota(&self, stripes: u64) -> Step<()> {
        let project = self.attrs()?.project;
        if self.is_overdrawn(project) && self.refill(project).is_none_or(|refill| stripes > refill.stripes) {
            return Err(Error::QuotaExceeded.into());
        }
        Ok(())
    }

    /// Notes that a file goes from `attrs` to so many `stripes`. A program that saves a file first empties it.
    pub(super) fn note_stripes(&mut self, attrs: &Attrs, stripes: u64) {
        let fresh = (stripes < attrs.stripes && self.is_overdrawn(attrs.project))
            .then(|| Refill { stripes: attrs.stripes, since: self.wall() });
        let refills = fresh.into_iter().chain(self.refill(attrs.project));
        let most = refills.filter(|refill| stripes < refill.stripes).max_by_key(|refill| refill.stripes);
        self.state_mut().refill = most.map(Box::new);
    }

    fn refill(&self, project: ProjectId) -> Option<Refill> {
        self.state().refill.as_deref().copied().filter(|it| self.has_been_overdrawn(project, it.since))
    }
}

/// Fails if an operation would change a name in a directory of another project than the `expected`.
pub(super) fn check_project(state: &InodeState, op: &Op, expected: Option<ProjectId>) -> Result<(), Error> {
    let (Some(expected), Op::Vote(vote)) = (expected, op) else { return Ok(()) };
    let sets_name = vote.intent.edits.iter().any(|edit| edit.name().is_some());
    if sets_name && state.attrs().is_some_and(|it| it.project != expected) {
        Err(Error::OtherProject)
    } else {
        Ok(())
    }
}
