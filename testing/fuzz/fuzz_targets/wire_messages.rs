//! Any frame is refused, or is a message that survives encoding and whose packed ops can be walked.

#![no_main]

use holdfast_transport::frames;
use holdfast_wire::Message;
use holdfast_wire::ops::Ops;

libfuzzer_sys::fuzz_target!(|body: &[u8]| {
    if let Ok(message) = frames::read(body, |payload| payload.to_vec().into(), |it| it) {
        let mut frame = Vec::new();
        frames::write(&message, &mut frame).unwrap();
        assert_eq!(frames::read(&frame[4..], |payload| payload.to_vec().into(), |it| it).unwrap(), message);
    }
    if let Ok(ops) = frames::decode::<Ops>(body)
        && ops.is_valid()
    {
        assert!(ops.iter().count() <= ops.len_bytes());
    }
});
