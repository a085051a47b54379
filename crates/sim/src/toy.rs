//! A backend whose values are tokens, and whose codec rounds some of them off at random.

mod heir;

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use ringsum_engine::{Chunk, Routing, Shape};
use ringsum_plan::{Plan, Schedule, Site};
use ringsum_protocol::{
    Attempt, Backend, BadValue, Encoded, Frame, Holdings, Keeper, Owed, Position, Settlement,
    Summary,
};

use self::heir::{Inheritance, part_of};
use crate::checker::promise;
use crate::residual::ResidualFile;
use crate::rng::{Rng, mix};
use crate::tokens::{Contribution, Gradient, Request, Token};

pub const TENSORS: usize = 2;
/// What the plan takes a block's result to be.
const BLOCK_BYTES: usize = 3_000;
/// What the backlog takes a step to be: enough for a hung trainer to fill it with twelve.
const SUMS_BYTES: usize = (256 << 20) / 12;
const ROUNDED_OFF_PERCENT: usize = 30;

/// Every message of a run. A frame holds only its index here.
pub type Messages = Rc<RefCell<Vec<Vec<Token>>>>;

/// A model of so many blocks. Each tensor has half of them, or both share the only one.
pub struct Blocks(pub usize);

impl Shape for Blocks {
    fn tensor_count(&self) -> usize {
        TENSORS
    }

    fn tensors_in(&self, blocks: Range<usize>) -> Range<usize> {
        blocks.start * TENSORS / self.0..(blocks.end * TENSORS).div_ceil(self.0)
    }

    fn values(&self, blocks: Range<usize>) -> usize {
        blocks.len()
    }

    fn message_len(&self, _: Range<usize>, _: i8) -> usize {
        size_of::<usize>()
    }

    fn divisor_block(&self) -> Option<usize> {
        None
    }

    fn plan(&self, sites: &[Site<'_>], schedule: Schedule) -> Plan {
        let racks = Vec::from_iter(sites.iter().map(|site| site.rack));
        Plan::new(&racks, schedule, 2, self.0, &|blocks| blocks.len() * BLOCK_BYTES)
    }
}

/// The same model in longer messages, as a codec that has met a spike sends.
struct Widened(Blocks, usize);

impl Shape for Widened {
    fn tensor_count(&self) -> usize {
        TENSORS
    }

    fn tensors_in(&self, blocks: Range<usize>) -> Range<usize> {
        self.0.tensors_in(blocks)
    }

    fn values(&self, blocks: Range<usize>) -> usize {
        blocks.len()
    }

    fn message_len(&self, _: Range<usize>, _: i8) -> usize {
        size_of::<usize>() + self.1
    }

    fn divisor_block(&self) -> Option<usize> {
        None
    }

    fn plan(&self, sites: &[Site<'_>], schedule: Schedule) -> Plan {
        self.0.plan(sites, schedule)
    }
}

/// Sorted.
#[derive(Clone, Default)]
pub struct Sums(pub Rc<[Token]>, Option<Owed>);

impl ringsum_protocol::Sums for Sums {
    fn footprint(&self) -> usize {
        SUMS_BYTES
    }

    fn energy(&self) -> f64 {
        0.0
    }

    fn owed(&self) -> Option<&Owed> {
        self.1.as_ref()
    }
}

/// What the world may come to see, if the process lives that long.
pub enum Effect {
    Saved(ResidualFile),
    Sealed(Attempt, Contribution),
}

pub struct Toy {
    blocks: usize,
    messages: Messages,
    rng: RefCell<Rng>,
    file: RefCell<ResidualFile>,
    /// What it found in the file while an earlier life still had that, until it reads it again.
    pub copy: Option<Holdings>,
    epoch: u64,
    /// Of the codec: a hash of every sum since the last checkpoint.
    state: u64,
    is_flush: bool,
    owed: Option<Owed>,
    /// Its part of that, in the attempt under way.
    share: Vec<Token>,
    /// Its caller's, and those that rounds have told it of.
    pub requests: Vec<Request>,
    /// Each epoch has messages of another length.
    pub widens: bool,
    /// To the attempt under way.
    contribution: RefCell<Contribution>,
    inheritance: Inheritance,
    pub effects: RefCell<Vec<Effect>>,
    /// Part of a gradient has been encoded since this was last taken.
    pub has_sent: Cell<bool>,
    /// Its next vote is to be for other bits.
    pub will_diverge: Cell<bool>,
    diverges: Cell<bool>,
    /// Its residual is to overflow so many more rounds, and then to be left out of one.
    pub damage: Option<u32>,
    /// The staged residual follows a loss.
    staged_loss: Cell<bool>,
    /// By a job that never ends. The worker would wait for it, and do nothing else ever again.
    pub is_held: Cell<bool>,
    /// It has been, since this was last taken.
    pub has_diverged: Cell<bool>,
}

impl Toy {
    pub fn new(blocks: usize, messages: Messages, file: ResidualFile, rng: Rng) -> Self {
        Self {
            blocks,
            messages,
            rng: rng.into(),
            file: file.into(),
            copy: None,
            epoch: 0,
            state: 0,
            is_flush: false,
            owed: None,
            share: Vec::new(),
            requests: Vec::new(),
            widens: false,
            contribution: RefCell::default(),
            inheritance: Inheritance::default(),
            effects: RefCell::default(),
            has_sent: false.into(),
            will_diverge: false.into(),
            diverges: false.into(),
            damage: None,
            staged_loss: false.into(),
            is_held: false.into(),
            has_diverged: false.into(),
        }
    }

    fn adopt_staged(&mut self) {
        if self.staged_loss.take() {
            self.damage = None;
        }
    }

    fn change_file(&self, change: impl FnOnce(&mut ResidualFile)) {
        change(&mut self.file.borrow_mut());
        self.effects.borrow_mut().push(Effect::Saved(self.file.borrow().clone()));
    }

    fn tokens_in(&self, frames: &[Frame]) -> Vec<Token> {
        let index =
            |frame: &Frame| usize::from_le_bytes(*frame.body().first_chunk().expect("an index"));
        let messages = self.messages.borrow();
        frames.iter().flat_map(|frame| &messages[index(frame)]).copied().collect()
    }
}

impl Keeper for Toy {
    fn seal(&self, attempt: Attempt, flushed: bool, _: u64) {
        let ours = self.contribution.take();
        self.staged_loss.set(ours.drops_residual);
        let tokens = ours.residual_after[..].into();
        self.change_file(|file| file.seal(attempt, flushed, tokens, ours.drops_residual));
        self.effects.borrow_mut().push(Effect::Sealed(attempt, ours));
    }

    fn epoch(&self) -> u64 {
        self.epoch
    }

    fn set_epoch(&mut self, epoch: u64) {
        self.epoch = epoch;
    }

    fn holdings(&self) -> Holdings {
        self.copy.unwrap_or_else(|| self.file.borrow().holdings())
    }

    fn leftover(&mut self, _: u64) -> f64 {
        0.0
    }

    fn reread(&mut self) {
        self.copy = None;
    }

    fn settle(&mut self, settlement: Settlement, _: bool) -> Result<(), String> {
        if settlement != Settlement::Wait {
            self.copy = None;
            let version = |toy: &Self| toy.file.borrow().current().map(|it| it.stamp.version);
            let before = version(self);
            self.change_file(|file| file.settle(settlement));
            if matches!(settlement, Settlement::Use(_)) && version(self) != before {
                self.adopt_staged();
            }
        }
        Ok(())
    }

    fn residual_norm(&self) -> Option<f64> {
        None
    }

    fn is_dropping(&self) -> bool {
        self.contribution.borrow().drops_residual
    }

    fn loss(&self) -> Option<u32> {
        self.file.borrow().current()?.loss
    }

    fn forget_loss(&mut self) {
        self.change_file(ResidualFile::forget_loss);
    }
}

impl Backend for Toy {
    type Gradient = Gradient;
    type Room = ();
    type Sums = Sums;

    fn begin(&mut self, at: Position, routing: &Arc<Routing>, _: bool) -> Arc<Routing> {
        promise!("recovery", !self.is_held.get(), "an attempt waits for a stuck job");
        self.change_file(ResidualFile::unseal);
        self.is_flush = at.is_flush();
        if at.keeps_owed() {
            self.share.clear();
        }
        self.staged_loss.set(false);
        self.contribution.replace(Contribution {
            epoch: self.epoch,
            overflows: self.damage > Some(0),
            drops_residual: self.damage == Some(0),
            requests: self.requests.clone(),
            ..Contribution::default()
        });
        match self.widens {
            true => Arc::new(routing.for_flush(&Widened(Blocks(self.blocks), self.epoch as usize))),
            false => routing.clone(),
        }
    }

    fn has_room(&self) -> bool {
        true
    }

    fn reserve(&self, _: &Chunk) -> Option<()> {
        Some(())
    }

    fn encode(
        &self,
        _: u64,
        chunk: &Chunk,
        gradients: &[Option<Gradient>],
        children: &[Frame],
        message: &mut [u8],
    ) -> Result<Encoded, BadValue> {
        let (file, mut ours) = (self.file.borrow(), self.contribution.borrow_mut());
        let gradient = gradients.iter().flatten().next().copied();
        ours.gradient = ours.gradient.or(gradient);
        self.has_sent.set(self.has_sent.get() || gradient.is_some());
        if gradient.is_some_and(|gradient| gradient.bad) {
            return Err(BadValue { tensor: String::new(), is_overflow: false });
        }
        if ours.overflows {
            return Err(BadValue { tensor: String::new(), is_overflow: true });
        }

        let is_here =
            |token: &Token| chunk.blocks.contains(&(token.gradient() as usize % self.blocks));
        let residual = file.current().expect("a member's residual is settled");
        let is_live = !(residual.stamp.version.is_zero(self.epoch) || ours.drops_residual);
        let mut sum =
            Vec::from_iter(residual.tokens.iter().copied().filter(|t| is_live && is_here(t)));
        sum.retain(|&token| !self.inheritance.gone.contains(part_of(token)));
        ours.residual_before.extend(&sum);
        let inherited = self.inheritance.tokens.iter().copied().filter(is_here);
        ours.inherited.extend(inherited.clone());
        sum.extend(inherited);
        ours.share.extend(self.share.iter().copied().filter(is_here));
        sum.extend(self.share.iter().copied().filter(is_here));
        sum.extend(gradient.into_iter().flat_map(Gradient::tokens).filter(is_here));
        sum.extend(self.tokens_in(children));
        ours.residual_after.extend(sum.extract_if(.., |token| {
            let may_stay = !self.is_flush && matches!(token, Token::Crumb(_));
            may_stay && self.rng.borrow_mut().percent(ROUNDED_OFF_PERCENT)
        }));

        let mut messages = self.messages.borrow_mut();
        message.fill(0);
        message[..size_of::<usize>()].copy_from_slice(&messages.len().to_le_bytes());
        messages.push(sum);
        Ok(Encoded::default())
    }

    fn decode(&self, _: u64, _: &Chunk, _: &[u8], _: Option<()>) {}

    fn measure(&self, _: u64) -> (Sums, Summary) {
        self.diverges.set(self.will_diverge.take());
        self.has_diverged.set(self.diverges.get());
        let residual_energy = self.file.borrow().staged().map_or(0, |it| it.tokens.len()) as f64;
        (Sums::default(), Summary { residual_energy, ..Summary::default() })
    }

    fn commit(&mut self, at: Position, sums: &mut Sums, result: &[Frame]) {
        self.change_file(ResidualFile::commit);
        self.adopt_staged();
        *sums = self.replay(at, result);
    }

    fn replay(&mut self, at: Position, result: &[Frame]) -> Sums {
        let mut sum = self.tokens_in(result);
        sum.sort_unstable();
        let start = mix(self.state);
        self.state = sum.iter().fold(start, |hash, token| mix(hash ^ token.gradient()));
        let kept = self.owed.as_ref().map(|owed| Token::owed_in(&owed.values));
        let owed = Token::still_owed(kept, &sum, at.kind());
        self.owed = owed.as_deref().map(Token::owe);
        Sums(sum.into(), self.owed.clone())
    }

    fn is_flush(&self, at: Position) -> bool {
        at.is_flush()
    }

    fn owed(&self) -> Option<&Owed> {
        self.owed.as_ref()
    }

    fn set_owed(&mut self, owed: Option<Owed>) {
        self.owed = owed;
    }

    fn take_seat(&mut self, rank: usize, members: usize) {
        let tokens = self.owed.iter().flat_map(|owed| Token::owed_in(&owed.values));
        self.share = tokens.skip(rank).step_by(members).collect();
    }

    fn state_digest(&self) -> u64 {
        let owed = self.owed.as_ref().map_or(0, |owed| owed.digest);
        mix(self.state ^ mix(self.epoch) ^ owed) ^ u64::from(self.diverges.take())
    }

    fn save_codec(&self, _: u64) -> Vec<u8> {
        self.state.to_le_bytes().into()
    }

    fn load_codec(&mut self, _: u64, state: &[u8]) -> Result<(), String> {
        self.state = u64::from_le_bytes(state.try_into().expect("a toy saved it"));
        Ok(())
    }

    fn note_overflow(&mut self) {
        self.damage = self.damage.map(|overflows| overflows.saturating_sub(1));
    }
}
