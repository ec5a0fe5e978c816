//! What a stranger on the path can do with the records of two copies of a process, which have the same keys.

use crate::records::Records;
use crate::tls::Handshake;

/// The dialler's and the listener's.
fn shake_hands() -> (Records, Records) {
    let credentials = super::cluster(1).credentials(holdfast_wire::Role::Node(0)).unwrap();
    let mut ends = [Handshake::dial(&credentials).unwrap(), Handshake::accept(&credentials).unwrap()];
    let mut flight = Vec::new();
    for turn in 0..4 {
        let is_over = ends[turn % 2].advance(&std::mem::take(&mut flight), &mut flight).unwrap();
        assert_eq!(is_over, turn >= 2);
    }
    ends.map(|end| end.finish().unwrap()).into()
}

fn open(listener: &mut Records, records: &[&[u8]]) -> Option<Vec<u8>> {
    let mut buffer = records.concat();
    listener.open(&mut buffer).ok().map(|opened| buffer[..opened.plain_bytes].to_vec())
}

/// Under one nonce, two records differ just where their texts do.
#[test]
fn copies_do_not_seal_different_texts_with_one_nonce() {
    let (mut dialler, _) = shake_hands();
    let text = [b'A'; 200];
    let mut altered = text;
    altered[199] = b'B';
    let one = dialler.seal_as_copy(&[&text, &text, &text]);
    let other = dialler.seal_as_copy(&[&altered, &text, &text]);
    for (one, other) in one.iter().zip(&other) {
        let alike = one.iter().zip(other).filter(|(one, other)| one == other).count();
        assert!(alike < 50, "{alike} bytes are alike, so the nonce was the same");
    }
}

/// GMAC alone is linear in the text, and would show a stranger its key, and so which texts share a nonce.
#[test]
fn nonces_are_no_linear_function_of_the_texts() {
    let (mut dialler, _) = shake_hands();
    let mut sum = [0; 12];
    for text in [0b00, 0b01, 0b10, 0b11] {
        let record = dialler.seal_as_copy(&[&[text]]).remove(0);
        sum.iter_mut().zip(&record[5..]).for_each(|(sum, byte)| *sum ^= byte);
    }
    assert_ne!(sum, [0; 12]);
}

#[test]
fn one_copys_record_cannot_be_followed_by_the_others_next() {
    for is_spliced in [false, true] {
        let (mut dialler, mut listener) = shake_hands();
        let one = dialler.seal_as_copy(&[b"pay Ann ", b"1"]);
        let other = dialler.seal_as_copy(&[b"pay Bob ", b"1000"]);
        let second = if is_spliced { &other[1] } else { &one[1] };
        assert_eq!(open(&mut listener, &[&one[0], second]), (!is_spliced).then(|| b"pay Ann 1".to_vec()));
    }
}

#[test]
fn no_record_can_be_left_out_or_cut_short_and_no_bit_of_one_changed() {
    let spoil = |spoil: &dyn Fn(&mut Vec<Vec<u8>>)| {
        let (mut dialler, mut listener) = shake_hands();
        let mut records = dialler.seal_as_copy(&[b"one", b"two", &[0; 16_000], &[0; 16_000]]);
        spoil(&mut records);
        open(&mut listener, &[&records.concat()])
    };
    assert!(spoil(&|_| {}).is_some());
    assert_eq!(spoil(&|records| drop(records.remove(0))), None);
    assert_eq!(spoil(&|records| records.swap(1, 2)), None);
    for at in 0..37 {
        assert_eq!(spoil(&|records| records[1][at] ^= 1), None, "byte {at}");
        assert_eq!(spoil(&|records| records[1][4] = at as u8 % 32), None, "length {at}");
    }
}
