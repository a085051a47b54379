//! One member's part of one ring's plan, with every size and offset worked out beforehand.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use ringsum_codec::Layout;
use ringsum_plan::{Leaves, Plan, Route, Schedule, Site};
use ringsum_protocol::{Incarnation, View};

use super::result::isolate;

#[derive(Clone)]
pub struct Chunk {
    pub route: Route,
    pub blocks: Range<usize>,
    pub tensors: Range<usize>,
    /// Its length in a model-shaped buffer.
    pub values: usize,
    /// Where its result lies in the whole step's.
    pub result_bytes: Range<usize>,
    /// Where its children are, among those of all chunks.
    pub children: Range<usize>,
    /// The length of each child's message.
    pub child_bytes: Vec<usize>,
    /// Chunks of lower priority number are sent first.
    pub priority: usize,
}

impl Chunk {
    fn size(&mut self, layout: &Layout) {
        let Range { start, end } = self.blocks;
        self.result_bytes = layout.result_len(0..start)..layout.result_len(0..end);
        let children = self.route.children.iter();
        self.child_bytes =
            children.map(|hop| layout.partial_sum_len(start..end, hop.extra_bits)).collect();
    }
}

#[derive(Clone)]
pub struct Routing {
    pub view: Arc<View>,
    pub rank: usize,
    pub names: Arc<Vec<String>>,
    pub schedule: Schedule,
    pub warning: Option<String>,
    pub chunks: Vec<Chunk>,
    /// See [`Plan::window`].
    pub window: usize,
    /// For each tensor, the chunks that need it.
    pub chunks_of: Vec<Vec<usize>>,
    /// The chunk that holds only the job's divisor. It is sent first, and waits for no gradient,
    /// since nothing can be encoded, and no average written, until it is back.
    pub divisor: Option<usize>,
    pub is_flush: bool,
}

impl Routing {
    pub fn new(
        view: Arc<View>,
        rank: usize,
        schedule: Schedule,
        narrow_first_hops: bool,
        layout: &Layout,
        divisor_block: Option<usize>,
    ) -> Self {
        let workers = view.members.iter().map(|member| &member.worker);
        let sites =
            Vec::from_iter(workers.map(|w| Site { rack: &w.rack, machine: Some(w.address.ip()) }));
        let leaves = Leaves::new(&Vec::from_iter(view.members.iter().map(|member| member.slow)));
        let sites = leaves.of_carriers(&sites);
        let result_len = |blocks| layout.result_len(blocks);
        let bits = layout.least_bits();
        let plan = Plan::new(&sites, schedule, bits, layout.block_count(), &result_len)
            .with_narrow_first_hops(narrow_first_hops);

        let mut chunks: Vec<Chunk> = Vec::new();
        let mut chunks_of = vec![Vec::new(); layout.tensors().len()];
        let mut order = Vec::from_iter(leaves.send_order(&plan, rank).into_iter().enumerate());
        order.sort_by_key(|&(_, planned)| planned);
        let parts = leaves.routes(&plan, rank).into_iter().zip(order).flat_map(
            |(route, (priority, planned))| {
                let parts = isolate(plan.blocks(planned), divisor_block).into_iter();
                parts.map(move |blocks| (route.clone(), priority, blocks))
            },
        );
        for (index, (route, priority, blocks)) in parts.enumerate() {
            let tensors = layout.tensors_in(blocks.clone());
            chunks_of[tensors.clone()].iter_mut().for_each(|chunks| chunks.push(index));
            let first_child = chunks.last().map_or(0, |last| last.children.end);
            let children = first_child..first_child + route.children.len();
            chunks.push(Chunk {
                route,
                values: layout.values(blocks.clone()).len(),
                blocks,
                tensors,
                result_bytes: 0..0,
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
        chunks.iter_mut().for_each(|chunk| chunk.size(layout));
        let names =
            Arc::new(view.members.iter().map(|member| member.worker.name.clone()).collect());
        Self {
            view,
            rank,
            names,
            schedule: plan.schedule(),
            warning: plan.warning(),
            window: plan.window(),
            chunks,
            chunks_of,
            divisor,
            is_flush: false,
        }
    }

    /// The same routes, with the longer messages of a step that flushes some tensors.
    pub fn for_step(self: &Arc<Self>, layout: &Layout) -> Arc<Self> {
        let mut routing = self.clone();
        if layout.is_flush() {
            let routing = Arc::make_mut(&mut routing);
            routing.chunks.iter_mut().for_each(|chunk| chunk.size(layout));
            routing.is_flush = true;
        }
        routing
    }

    pub fn incarnation(&self, rank: usize) -> Incarnation {
        self.view.members[rank].worker.incarnation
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
