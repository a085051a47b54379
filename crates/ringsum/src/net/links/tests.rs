use parking_lot::Mutex;
use ringsum_protocol::{LABEL_BYTES, Label, Pool, Quorum, bootstrap};
use ringsum_secure::{Listener, Secret, random};

use super::*;
use crate::net::{Acceptor, Patience};

struct End {
    pool: Arc<Pool>,
    chunks: Mutex<Vec<Frame>>,
    ended: Mutex<Vec<Arc<Link>>>,
}

impl Listen for End {
    fn alarm(&self) -> impl Send + '_ {}

    fn pool(&self) -> &Arc<Pool> {
        &self.pool
    }

    fn on_message(&self, _: Incarnation, _: Message) {}

    fn on_chunks(&self, _: Incarnation, frames: impl Iterator<Item = Frame>) {
        self.chunks.lock().extend(frames);
    }

    fn on_sent(&self, _: usize) {}

    fn on_end(&self, link: &Arc<Link>, _: Fault) {
        self.ended.lock().push(link.clone());
    }
}

fn worker(name: &str) -> (Arc<End>, Links<End>, Acceptor) {
    let secret = Secret::new(Some("secret"));
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), &secret).unwrap();
    let me =
        crate::portable::peer((name.into(), String::new(), listener.local_address(), random()));
    let patience = Patience::new(Duration::from_secs(60));
    let identity = Identity { job: "job".into(), secret, me, source: None, patience };
    let (pool, (chunks, ended)) = (Arc::new(Pool::new(0)), Default::default());
    let end = Arc::new(End { pool, chunks, ended });
    let links = Links::new(identity.clone(), Arc::downgrade(&end), Handle::current());
    (end, links, Acceptor::new(listener, identity).unwrap())
}

fn ring_of(workers: [&Links<End>; 2]) -> View {
    let founders = workers.map(|links| links.identity.me.clone().into());
    bootstrap(&founders, Quorum::at_least(2, 2), 0)
}

/// Runs of empty ones, among others of up to three batches.
fn chunk(pool: &Arc<Pool>, chunk: usize) -> Frame {
    let len = if chunk % 100 < 80 { 0 } else { chunk * 7919 % 200_000 };
    let mut frame = pool.frame(Label { chunk, ..Label::parse(4, [0; LABEL_BYTES]) }, len);
    frame.payload_mut().fill(chunk as u8);
    frame
}

async fn accept(acceptor: &mut Acceptor, links: &mut Links<End>) {
    let inbound = acceptor.next().await.unwrap();
    links.accept(inbound.worker.incarnation, inbound.stream);
}

async fn until(holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(120));
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_strained_link_gains_a_lane_whose_chunks_all_arrive_and_whose_end_is_a_fault() {
    let ((near, mut ours, _listening), (far, mut theirs, mut acceptor)) =
        (worker("a"), worker("b"));
    let (view, to) = (ring_of([&ours, &theirs]), theirs.identity.me.incarnation);
    let send = |ours: &mut Links<End>, number| {
        ours.send_chunk(to, chunk(&near.pool, number), &view);
        ours.link(to).unwrap().is_strained.store(true, Relaxed);
    };
    for number in 1..=2 {
        send(&mut ours, number);
        accept(&mut acceptor, &mut theirs).await;
    }
    until(|| ours.carriers(to).count() == 2).await;
    (3..=2000).for_each(|number| send(&mut ours, number));
    until(|| far.chunks.lock().len() >= 2000).await;

    let mut arrived = std::mem::take(&mut *far.chunks.lock());
    arrived.sort_by_key(|frame| frame.label.chunk);
    assert!(arrived.iter().zip(1..).all(|(it, at)| it.wire() == chunk(&near.pool, at).wire()));
    assert_eq!(ours.peers[&to].len(), 2, "four threads can serve no more");

    theirs.peers.values_mut().for_each(|links| links.truncate(1));
    until(|| !near.ended.lock().is_empty()).await;
    assert!(ours.remove(&near.ended.lock()[0]), "it may have lost chunks");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_lane_that_cannot_be_opened_is_no_fault_and_loses_nothing() {
    let ((near, mut ours, _listening), (far, mut theirs, mut acceptor)) =
        (worker("a"), worker("b"));
    let (view, to) = (ring_of([&ours, &theirs]), theirs.identity.me.incarnation);
    ours.connect(to, &view);
    accept(&mut acceptor, &mut theirs).await;
    drop(acceptor);
    ours.link(to).unwrap().is_strained.store(true, Relaxed);
    (1..=100).for_each(|number| ours.send_chunk(to, chunk(&near.pool, number), &view));
    until(|| !near.ended.lock().is_empty() && far.chunks.lock().len() == 100).await;
    assert!(!ours.remove(&near.ended.lock()[0]));
}

/// Expected to fail: journal/machines-and-scale.md.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[should_panic(expected = "both are kept")]
async fn two_workers_that_dial_each_other_at_once_keep_one_connection() {
    let ((near, mut ours, mut our_door), (far, mut theirs, mut their_door)) =
        (worker("a"), worker("b"));
    let (view, to) = (ring_of([&ours, &theirs]), theirs.identity.me.incarnation);
    ours.send_chunk(to, chunk(&near.pool, 1), &view);
    theirs.send_chunk(ours.identity.me.incarnation, chunk(&far.pool, 1), &view);
    tokio::join!(accept(&mut our_door, &mut ours), accept(&mut their_door, &mut theirs));
    until(|| near.chunks.lock().len() + far.chunks.lock().len() == 2).await;
    assert_eq!(ours.peers[&to].len(), 1, "both are kept");
}
