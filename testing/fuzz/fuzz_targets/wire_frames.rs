//! Any stream gives the same frames and the same error wherever the reads cut it, and any frame may be a greeting or an excerpt.

#![no_main]

use holdfast_transport::frames::{self, FrameError, Splitter};
use holdfast_transport::greeting::{Hello, Mark, Verdict};
use holdfast_transport::{ClusterId, Excerpt};
use holdfast_wire::Peer;
use holdfast_wire::message::WIRE_VERSION;

fn split(stream: &[u8], read_bytes: usize) -> (Vec<Vec<u8>>, bool) {
    let (mut splitter, mut bodies) = (Splitter::default(), Vec::new());
    let result = stream.chunks(read_bytes).try_for_each(|read| {
        splitter.feed::<FrameError>(read, |body| {
            bodies.push(body.to_vec());
            Ok(())
        })
    });
    (bodies, result.is_ok())
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&cut, stream)) = input.split_first() else { return };
    let whole = split(stream, usize::MAX);
    assert_eq!(split(stream, usize::from(cut) + 1), whole);

    let mark = Mark { incarnation: 1, dials: 0 };
    let ours = Hello {
        wire_version: WIRE_VERSION,
        cluster: ClusterId([0; 16]),
        from: Peer::Node(0),
        mark,
        hedge_for: None,
        history: Default::default(),
        process: Default::default(),
        registered_at: None,
        is_command: false,
        levels: holdfast_wire::levels::LEVELS,
        level: Default::default(),
    };
    for body in whole.0 {
        if let Ok(theirs) = ours.read_other(&body) {
            assert_eq!((theirs.wire_version, theirs.cluster), (ours.wire_version, ours.cluster));
        }
        let _ = frames::decode::<Verdict>(&body);
        if let Ok(excerpt) = Excerpt::decode(&body) {
            let mut again = Vec::new();
            excerpt.encode(&mut again);
            assert_eq!(split(&again, usize::MAX), (vec![body], true));
        }
    }
});
