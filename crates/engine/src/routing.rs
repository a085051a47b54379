//! One member's part of one ring's plan, with every size and offset worked out beforehand.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;

use ringsum_plan::{Leaves, Plan, Route, Schedule, Site};

/// How a codec cuts a model into blocks, and how long their messages are.
pub trait Shape {
    fn tensor_count(&self) -> usize;
    fn tensors_in(&self, blocks: Range<usize>) -> Range<usize>;
    /// Their length in a model-shaped buffer.
    fn values(&self, blocks: Range<usize>) -> usize;
    /// In bytes. With no extra bits, that is the length of their result.
    fn message_len(&self, blocks: Range<usize>, extra_bits: i8) -> usize;
    /// The block of the tensor that sums are divided by, if the job has one.
    fn divisor_block(&self) -> Option<usize>;
    fn plan(&self, sites: &[Site<'_>], schedule: Schedule) -> Plan;
}

#[derive(Clone)]
pub struct Chunk {
    /// Our own place in the ring, as routes count members.
    pub rank: usize,
    pub route: Route,
    pub blocks: Range<usize>,
    pub tensors: Range<usize>,
    /// Its length in a model-shaped buffer.
    pub values: usize,
    /// The lengths of our own message, and of the result.
    pub message_bytes: usize,
    pub result_bytes: usize,
    /// Where its children are, among those of all chunks.
    pub children: Range<usize>,
    /// The length of each child's message.
    pub child_bytes: Vec<usize>,
    /// Chunks of lower priority number are sent first.
    pub priority: usize,
}

impl Chunk {
    /// Of our own message.
    pub fn extra_bits(&self) -> i8 {
        self.route.parent.map_or(0, |parent| parent.extra_bits)
    }

    fn size(&mut self, shape: &dyn Shape) {
        let len = |extra_bits| shape.message_len(self.blocks.clone(), extra_bits);
        (self.message_bytes, self.result_bytes) = (len(self.extra_bits()), len(0));
        self.child_bytes = self.route.children.iter().map(|hop| len(hop.extra_bits)).collect();
    }
}

#[derive(Clone)]
pub struct Routing {
    pub schedule: Schedule,
    pub warning: Option<String>,
    pub chunks: Vec<Chunk>,
    /// See [`Plan::window`].
    pub window: usize,
    /// For each tensor, the chunks that need it.
    pub chunks_of: Vec<Vec<usize>>,
    /// The chunk that holds only the job's divisor. It is sent first, and waits for no gradient,
    /// since no average can be written until it is back.
    pub divisor: Option<usize>,
    pub is_flush: bool,
}

impl Routing {
    /// `sites` and `slow` are by rank.
    pub fn new(
        sites: &[Site<'_>],
        slow: &[bool],
        rank: usize,
        schedule: Schedule,
        shape: &dyn Shape,
    ) -> Self {
        let leaves = Leaves::new(slow);
        let plan = shape.plan(&leaves.of_carriers(sites), schedule);
        let divisor_block = shape.divisor_block();

        let mut chunks: Vec<Chunk> = Vec::new();
        let mut chunks_of = vec![Vec::new(); shape.tensor_count()];
        let mut order = Vec::from_iter(leaves.send_order(&plan, rank).into_iter().enumerate());
        order.sort_by_key(|&(_, planned)| planned);
        let parts = leaves.routes(&plan, rank).into_iter().zip(order).flat_map(
            |(route, (priority, planned))| {
                let parts = isolate(plan.blocks(planned), divisor_block).into_iter();
                parts.map(move |blocks| (route.clone(), priority, blocks))
            },
        );
        for (index, (route, priority, blocks)) in parts.enumerate() {
            let tensors = shape.tensors_in(blocks.clone());
            chunks_of[tensors.clone()].iter_mut().for_each(|chunks| chunks.push(index));
            let first_child = chunks.last().map_or(0, |last| last.children.end);
            let children = first_child..first_child + route.children.len();
            chunks.push(Chunk {
                rank,
                route,
                values: shape.values(blocks.clone()),
                blocks,
                tensors,
                message_bytes: 0,
                result_bytes: 0,
                children,
                child_bytes: Vec::new(),
                priority,
            });
        }
        let divisor = chunks.iter().position(|chunk| Some(chunk.blocks.start) == divisor_block);
        let mut order = Vec::from_iter(0..chunks.len());
        order
            .sort_by_key(|&chunk| (Some(chunk) != divisor, chunks[chunk].priority, Reverse(chunk)));
        for (priority, chunk) in order.into_iter().enumerate() {
            chunks[chunk].priority = priority;
        }
        chunks.iter_mut().for_each(|chunk| chunk.size(shape));
        Self {
            schedule: plan.schedule(),
            warning: plan.warning(),
            window: plan.window(),
            chunks,
            chunks_of,
            divisor,
            is_flush: false,
        }
    }

    /// The same routes, with the longer messages of a step that travels as float32.
    pub fn for_flush(&self, shape: &dyn Shape) -> Self {
        let mut routing = Self { is_flush: true, ..self.clone() };
        routing.chunks.iter_mut().for_each(|chunk| chunk.size(shape));
        routing
    }

    /// The members that we send gradients to.
    pub fn sinks(&self) -> BTreeSet<usize> {
        let routes = self.chunks.iter().map(|chunk| &chunk.route);
        routes
            .flat_map(|r| r.parent.iter().map(|hop| hop.member).chain(r.result_to.iter().copied()))
            .collect()
    }

    /// The members that send gradients to us.
    pub fn sources(&self) -> BTreeSet<usize> {
        let routes = self.chunks.iter().map(|chunk| &chunk.route);
        routes.flat_map(|r| r.children.iter().map(|hop| hop.member).chain(r.result_from)).collect()
    }
}

/// Cuts `blocks` so that `block`, if it is among them, is a range of its own.
pub fn isolate(blocks: Range<usize>, block: Option<usize>) -> Vec<Range<usize>> {
    let Some(block) = block.filter(|block| blocks.contains(block)) else { return vec![blocks] };
    let parts = [blocks.start..block, block..block + 1, block + 1..blocks.end];
    parts.into_iter().filter(|part| !part.is_empty()).collect()
}
