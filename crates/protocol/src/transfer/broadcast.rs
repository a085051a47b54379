//! The start of a job with `same_start`, in which every founder comes to hold rank 0's state.
//!
//! All hash their own state, and the manifest of rank 0's comes down the first tree. A founder whose
//! hash is the same fetches nothing. The others fetch chunks from their parents in [`TwoTrees`].
//! Chunks are read from the model itself, so a founder's caller stays until all below it are done.

use std::sync::Arc;
use std::time::Duration;

use super::layout::TwoTrees;
use super::message::{Holders, Manifest, Outline, Request, Response, Unreachable, hash};
use super::sources::Sources;
use super::{Context, Outbox, Task};
use crate::view::{Peer, View};

pub struct Broadcast {
    /// Their ring, turned so that it begins with the script's rank 0.
    pub founders: Arc<View>,
    rank: usize,
    own: Own,
    pub manifest: Option<Manifest>,
    /// Our ancestors in each tree, nearest first.
    pub ancestors: [Vec<Peer>; TwoTrees::COUNT],
    /// The trees and ranks of the subtrees below us that are not yet done.
    awaited: Vec<(usize, usize)>,
    /// Apart for each tree, since one worker may be our parent in one and our child in the other.
    children: [Sources; TwoTrees::COUNT],
    parents: Sources,
    /// No ancestor is left to give us the manifest.
    pub is_stranded: bool,
}

/// What we know of the state that our caller came with.
enum Own {
    Undescribed,
    Described(Arc<Outline>),
    /// The id that a manifest of it would have, unless it could not be read.
    Hashed(Option<u64>),
}

impl Broadcast {
    pub fn new(mut founders: Arc<View>, rank: usize) -> Self {
        let members = &mut Arc::make_mut(&mut founders).members;
        let origin = (0..members.len()).min_by_key(|&at| members[at].worker.seniority());
        let origin = origin.expect("we are a founder");
        members.rotate_left(origin);
        let rank = (rank + members.len() - origin) % members.len();

        let trees = TwoTrees { members: founders.members.len() };
        let peer = |rank: usize| founders.members[rank].worker.clone();
        let children = |tree| trees.children(tree, rank).map(move |child| (tree, child));
        Self {
            rank,
            own: Own::Undescribed,
            manifest: None,
            ancestors: [0, 1].map(|tree| trees.ancestors(tree, rank).map(peer).collect()),
            awaited: (0..TwoTrees::COUNT).flat_map(children).collect(),
            children: Default::default(),
            parents: Sources::default(),
            is_stranded: false,
            founders,
        }
    }

    pub fn is_origin(&self) -> bool {
        self.rank == 0
    }

    /// Whether our own state is the first model, once that is known.
    pub fn is_equal(&self) -> Option<bool> {
        let Own::Hashed(id) = self.own else { return None };
        Some(id == Some(self.manifest.as_ref()?.id))
    }

    pub fn awaits(&self, tree: usize) -> bool {
        self.awaited.iter().any(|&(awaited, _)| awaited == tree)
    }

    pub fn awaits_anyone(&self) -> bool {
        !self.awaited.is_empty()
    }

    pub fn next_task(&self) -> Option<Task> {
        match &self.own {
            Own::Undescribed => Some(Task::Describe),
            Own::Described(outline) => Some(Task::Hash(outline.chunks())),
            Own::Hashed(_) => None,
        }
    }

    pub fn described(&mut self, outline: Arc<Outline>) {
        self.own = Own::Described(outline);
    }

    pub fn hashed(&mut self, digest: u64) {
        let Own::Described(outline) = &self.own else { return };
        let id = hash([outline.digest(), digest]);
        if self.is_origin() {
            let (outline, holders) = (outline.clone(), Holders::Founders);
            self.manifest = Some(Manifest { id, outline, holders });
        }
        self.own = Own::Hashed(Some(id));
    }

    /// Our own state could not be read. That only means that we fetch the first model.
    pub fn failed(&mut self) {
        if !matches!(self.own, Own::Hashed(_)) {
            self.own = Own::Hashed(None);
        }
    }

    pub fn tick(&mut self, Context { view, now, .. }: &Context, outbox: &mut Outbox) {
        let mut ask = |sources: &mut Sources, peer: &Peer, request| {
            if sources.asked(peer.incarnation) == 0 && !sources.is_resting(peer.incarnation, *now) {
                sources.note_asked(peer.incarnation);
                outbox.ask(peer, request);
            }
        };
        if self.manifest.is_none() && !self.is_origin() {
            let is_there = |peer: &&Peer| !self.parents.is_lost(peer.incarnation, view, *now);
            let parent = self.ancestors[0].iter().find(is_there);
            self.is_stranded = parent.is_none();
            if let Some(parent) = parent {
                ask(&mut self.parents, parent, Request::FirstManifest);
            }
        }

        let trees = TwoTrees { members: self.founders.members.len() };
        let mut unvisited = std::mem::take(&mut self.awaited);
        while let Some((tree, rank)) = unvisited.pop() {
            let child = &self.founders.members[rank].worker;
            if self.children[tree].is_lost(child.incarnation, view, *now) {
                // Its children will come to us.
                unvisited.extend(trees.children(tree, rank).map(|rank| (tree, rank)));
            } else {
                self.awaited.push((tree, rank));
                ask(&mut self.children[tree], child, Request::Subtree { tree });
            }
        }
    }

    pub fn parent_answered(
        &mut self,
        from: &Peer,
        answer: Result<Response, Unreachable>,
        now: Duration,
    ) {
        self.parents.note_answer(from.incarnation, &answer, now);
        match answer {
            Ok(Response::Offer { manifest, .. }) if manifest.is_intact() => {
                self.adopt(manifest, from)
            }
            Ok(Response::NotYet) | Err(_) => {}
            Ok(_) => self.parents.dismiss(from.incarnation),
        }
    }

    /// Takes the manifest of the first model from a worker that we can also fetch it from.
    pub fn adopt(&mut self, manifest: Manifest, from: &Peer) {
        self.manifest.get_or_insert(manifest);
        if std::mem::take(&mut self.is_stranded) {
            self.ancestors.iter_mut().for_each(|ancestors| ancestors.push(from.clone()));
        }
    }

    pub fn child_answered(
        &mut self,
        from: &Peer,
        tree: usize,
        answer: &Result<Response, Unreachable>,
        now: Duration,
    ) {
        self.children[tree].note_answer(from.incarnation, answer, now);
        match answer {
            Ok(Response::Done) => {
                let child = self.founders.rank_of(from.incarnation);
                self.awaited.retain(|&(of, rank)| (of, Some(rank)) != (tree, child));
            }
            Ok(Response::NotYet) | Err(_) => {}
            Ok(_) => self.children[tree].dismiss(from.incarnation),
        }
    }
}
