//! A steady step allocates nothing.

use ringsum_codec::{Codec, Encode, Message, OWNER, Settings, Sink, TensorSpec};

#[test]
fn a_step_allocates_nothing() {
    let tensor = |exact| TensorSpec { exact, ..TensorSpec::new("weight", [30, 100]) };
    let mut codec = Codec::new(vec![tensor(false), tensor(true)], Settings::new(2).unwrap(), 0);
    let blocks = 0..codec.layout().block_count();
    let gradient = vec![1.0; 3000];
    let [residual, mut staged] = [(); 2].map(|()| vec![0.0; codec.layout().buffer_len()]);
    let [recent, mut staged_recent] = [(); 2].map(|()| vec![0; codec.layout().buffer_len()]);
    let [child, mut message] =
        [(); 2].map(|()| vec![0x40; codec.layout().result_len(blocks.clone())]);

    let allocations = allocation_counter::measure(|| {
        codec.begin();
        let job = Encode {
            step: 0,
            blocks: blocks.clone(),
            gradients: &[Some(gradient[..].into()), None],
            children: &[Message { sender: 1, extra_bits: 0, bytes: &child }],
            residual: &residual,
            staged: &mut staged,
            recent: &recent,
            staged_recent: &mut staged_recent,
            checksum: Some(0),
            sender: OWNER,
            extra_bits: 0,
            message: &mut message,
        };
        codec.absorb(&codec.encode(job).unwrap().findings);
        codec.absorb(&codec.decode(0, blocks, &message, |_| Sink::discard()));
        codec.commit();
        codec.state_digest();
    });
    assert_eq!(allocations.count_total, 0);
}
