//! Releases and descriptions during an upgrade. A node's configuration has the stage that it has saved.

use sixfold_protocol::level::{Level, Release, Stage};
use sixfold_protocol::machine::{Configuration, Event};
use sixfold_protocol::message::InodeRequest;

use super::{NodeId, Stop, World};

impl World {
    /// Takes the volume and all its nodes back to the first level. Nothing may have been written yet.
    pub(crate) fn begin_upgrade(&mut self) {
        self.signed = Some(Stage::default());
        for node in 0..self.nodes() {
            self.forget_stage(node);
            self.install(node, Level::FIRST);
            self.start(node);
        }
    }

    /// The release and the volume file that a new node gets.
    pub(super) fn installation(&self) -> (Release, Stage) {
        let stage = self.signed.unwrap_or(Stage::at(Level::NEWEST));
        (Release::ending_at(stage.floor), stage)
    }

    /// Stops a node, which will next start as the release of this level.
    pub(crate) fn install(&mut self, node: NodeId, level: Level) {
        self.stop(node, Stop::Crash);
        self.nodes[node].config.release = Release::ending_at(level);
    }

    /// The administrator signs `stage`, and offers it to one server.
    pub(crate) fn offer_stage(&mut self, server: NodeId, stage: Stage) {
        self.signed = Some(stage);
        self.adopt_stage(server, stage);
    }

    pub(crate) fn saved_stage(&self, node: NodeId) -> Stage {
        self.nodes[node].config.stage
    }

    /// The transport announces a description on every connection, ahead of later messages.
    pub(super) fn pass_stage_on(&mut self, from: NodeId, to: NodeId) {
        if self.signed.is_some() {
            self.adopt_stage(to, self.saved_stage(from));
        }
    }

    /// A server that loses its disk has only the volume file that it was installed with.
    pub(super) fn forget_stage(&mut self, node: NodeId) {
        if self.signed.is_some() {
            self.nodes[node].config.stage = Stage::default();
        }
    }

    pub(super) fn watch_tag(&mut self, request: &InodeRequest) {
        if let (Some(signed), InodeRequest::Append { entry, .. }) = (self.signed, request) {
            let level = entry.change.metadata.tag.level;
            self.tally.add("upgrade.entries_tagged", u64::from(level >= Level::TAGS));
            self.tally.add("upgrade.entries_ahead_of_the_level", u64::from(level > signed.level));
        }
    }

    fn adopt_stage(&mut self, id: NodeId, stage: Stage) {
        let (now, node) = (self.now(), &mut self.nodes[id]);
        let stage = stage.joined_with(node.config.stage);
        if let Some(process) = &mut node.process
            && node.paused_since.is_none()
            && stage != node.config.stage
        {
            // A client that the floor shuts out is cut off with whatever locks it holds.
            if node.config.stage.admits(node.config.release).is_ok()
                && stage.admits(node.config.release).is_err()
            {
                self.absences.push((id, now, Some(now)));
            }
            (node.config.stage, node.wake) = (stage, now);
            process.handle(Event::Reconfigured(Configuration { sets: node.config.sets, stage }));
            self.note(format_args!("node {id} goes by {stage:?}"));
        }
    }
}
