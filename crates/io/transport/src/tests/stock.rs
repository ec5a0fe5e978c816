//! A dialler that shares no code with the endpoint's records: stock rustls for the handshake, and then `crates/core/wire/wire-format.md`.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::{Arc, Mutex};

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use ring::hkdf::{HKDF_SHA256, KeyType, Prk};
use rustls::{ClientConfig, ClientConnection, KeyLog};

const KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 0, 22];
const RECORDS_PER_KEY: usize = 7;

#[derive(Debug, Default)]
struct Secrets(Mutex<BTreeMap<String, Vec<u8>>>);

impl KeyLog for Secrets {
    fn log(&self, label: &str, _: &[u8], secret: &[u8]) {
        self.0.lock().unwrap().insert(label.into(), secret.into());
    }
}

struct Length(usize);

impl KeyType for Length {
    fn len(&self) -> usize {
        self.0
    }
}

struct Direction {
    secret: Vec<u8>,
    last_tag: Vec<u8>,
    records: usize,
}

impl Direction {
    /// RFC 8446's HKDF-Expand-Label.
    fn expand<const N: usize>(&self, label: &str) -> [u8; N] {
        let info = [&[0, N as u8, 6 + label.len() as u8][..], b"tls13 ", label.as_bytes(), &[0]];
        let mut bytes = [0; N];
        let secret = Prk::new_less_safe(HKDF_SHA256, &self.secret);
        secret.expand(&info, Length(N)).unwrap().fill(&mut bytes).unwrap();
        bytes
    }

    fn key(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &self.expand::<16>("key")).unwrap())
    }

    fn update(&mut self) {
        self.secret = self.expand::<32>("traffic upd").into();
    }

    fn seal(&mut self, mut text: Vec<u8>) -> Vec<u8> {
        let nonce: [u8; 12] = rand::random();
        let header = [&[23, 3, 3][..], &(12 + text.len() as u16 + 16).to_be_bytes()].concat();
        let beside = Aad::from([&header[..], &self.last_tag].concat());
        let tag =
            self.key().seal_in_place_separate_tag(Nonce::assume_unique_for_key(nonce), beside, &mut text);
        self.last_tag = tag.unwrap().as_ref().into();
        [&header[..], &nonce, &text, &self.last_tag].concat()
    }
}

pub struct Stream {
    pub socket: TcpStream,
    sending: Direction,
    receiving: Direction,
    unread: VecDeque<u8>,
    pub key_updates_received: usize,
}

impl Stream {
    pub fn new(mut socket: TcpStream, config: &ClientConfig) -> Stream {
        let secrets = Arc::new(Secrets::default());
        let mut config = config.clone();
        config.key_log = secrets.clone();
        let mut tls =
            ClientConnection::new(Arc::new(config), "any.node.holdfast".try_into().unwrap()).unwrap();
        tls.complete_io(&mut socket).unwrap();
        let [sending, receiving] = ["CLIENT_TRAFFIC_SECRET_0", "SERVER_TRAFFIC_SECRET_0"].map(|label| {
            Direction { secret: secrets.0.lock().unwrap()[label].clone(), last_tag: vec![0; 16], records: 0 }
        });
        Stream { socket, sending, receiving, unread: VecDeque::new(), key_updates_received: 0 }
    }

    /// One record, which the caller is to send.
    pub fn seal(&mut self, plain: &[u8]) -> Vec<u8> {
        self.sending.seal([plain, &[23]].concat())
    }

    fn read_record(&mut self) -> io::Result<()> {
        let mut header = [0; 5];
        self.socket.read_exact(&mut header)?;
        let mut body = vec![0; u16::from_be_bytes([header[3], header[4]]).into()];
        self.socket.read_exact(&mut body)?;
        let from = &mut self.receiving;
        let (nonce, beside) = if from.records == 0 {
            (from.expand("iv"), header.to_vec())
        } else {
            let last_tag = std::mem::replace(&mut from.last_tag, body[body.len() - 16..].into());
            (Vec::from_iter(body.drain(..12)).try_into().unwrap(), [&header[..], &last_tag].concat())
        };
        from.records += 1;
        let nonce = Nonce::assume_unique_for_key(nonce);
        match &*from.key().open_in_place(nonce, Aad::from(beside), &mut body).unwrap() {
            KEY_UPDATE => {
                from.update();
                self.key_updates_received += 1;
            }
            [plain @ .., 23] => self.unread.extend(plain),
            other => panic!("{other:?} is no record of the format"),
        }
        Ok(())
    }
}

impl Read for Stream {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        while self.unread.is_empty() {
            self.read_record()?;
        }
        self.unread.read(into)
    }
}

impl Write for Stream {
    fn write(&mut self, plain: &[u8]) -> io::Result<usize> {
        self.sending.records += 1;
        if self.sending.records.is_multiple_of(RECORDS_PER_KEY) {
            self.socket.write_all(&self.sending.seal(KEY_UPDATE.into()))?;
            self.sending.update();
        }
        let part = &plain[..plain.len().min(1 << 14)];
        let record = self.seal(part);
        self.socket.write_all(&record).map(|()| part.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
