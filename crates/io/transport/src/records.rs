//! Records, sealed and opened in place with the keys that rustls agreed. rustls keeps the key schedule, and ring does the AEAD.
//!
//! They differ from TLS 1.3's (RFC 8446, section 5) because a process may be [copied](holdfast_wire::copies) with its keys:
//!
//! - TLS takes a record's number for its nonce. Two copies would seal different texts with one nonce, which shows a stranger both
//!   texts and lets it forge records. Random nonces are no cure, since the kernel's generator may be copied too. So a nonce is a
//!   keyed hash of all that is sealed, as in AES-GCM-SIV, and travels with the record. Copies share one only for the very same record.
//! - With records that are only numbered, a stranger could follow one copy's record with the other's next, and so make a message
//!   of two halves. So each record authenticates the tag of the one before.
//!
//! A listener's first record is TLS's own, so that every release can read the wire version in it. All copies say the same there.

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::rand::{SecureRandom, SystemRandom};
use rustls::client::ClientConnectionData;
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{ConnectionTrafficSecrets, Error, ExtractedSecrets, InvalidMessage};

const HEADER_BYTES: usize = 5;
const MAX_PLAIN_BYTES: usize = 1 << 14;
const MAX_SEALED_BYTES: usize = MAX_PLAIN_BYTES + 256;
const TAG_BYTES: usize = 16;
/// glibc leaves longer copies to an instruction that crawls on AMD's processors if the target lies just past the
/// source within a page, as it does behind a record's header.
const COPY_BYTES: usize = 1 << 10;
const KEY_BYTES: usize = 16;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
/// A KeyUpdate that asks for none in return.
const KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 0];
/// AES-GCM is good for 2^24.5 records under one key (RFC 8446, section 5.5).
const RECORDS_PER_KEY: u64 = if cfg!(test) { 16 } else { 1 << 20 };

pub enum KeySchedule {
    Dialler(KernelConnection<ClientConnectionData>),
    Listener(KernelConnection<ServerConnectionData>),
}

/// One direction's key.
struct Key {
    aead: LessSafeKey,
    iv: [u8; NONCE_LEN],
    /// How many records it has sealed.
    sequence: u64,
}

impl Key {
    fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Key, Error> {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            return Err(Error::EncryptError);
        };
        let iv = iv.as_ref().try_into().map_err(|_| Error::EncryptError)?;
        Ok(Key { aead: aead(key.as_ref())?, iv, sequence })
    }
}

fn aead(key: &[u8]) -> Result<LessSafeKey, Error> {
    UnboundKey::new(&AES_128_GCM, key).map(LessSafeKey::new).map_err(|_| Error::EncryptError)
}

/// Seals `text` in place, and returns its tag.
fn seal_with(key: &LessSafeKey, nonce: [u8; NONCE_LEN], beside: &[u8], text: &mut [u8]) -> [u8; TAG_BYTES] {
    let tag = key.seal_in_place_separate_tag(Nonce::assume_unique_for_key(nonce), Aad::from(beside), text);
    *tag.expect("a record is far below AES-GCM's limit").as_ref().first_chunk().expect("a tag is so long")
}

/// Makes a sender's nonces, with a key that nobody else has.
struct NonceMaker(LessSafeKey);

impl NonceMaker {
    fn new() -> Result<NonceMaker, Error> {
        let mut key = [0; KEY_BYTES];
        SystemRandom::new().fill(&mut key).map_err(|_| Error::FailedToGetRandomBytes)?;
        aead(&key).map(NonceMaker)
    }

    /// A tag with a fixed nonce is a good hash only while nobody sees it. So what is shown is the block cipher's image of
    /// the hash, which is what the tag of an empty text is.
    ///
    /// ring encrypts a text four times as fast as it only hashes one. So `text` is encrypted, and must never be sent.
    fn nonce_for(&self, last_tag: [u8; TAG_BYTES], kind: u8, text: &mut [u8]) -> [u8; NONCE_LEN] {
        let mut beside = [kind; NONCE_LEN + 1];
        beside[..NONCE_LEN].copy_from_slice(&shorten(last_tag));
        let hash = seal_with(&self.0, [0; NONCE_LEN], &beside, text);
        shorten(seal_with(&self.0, shorten(hash), &[], &mut []))
    }
}

fn shorten(tag: [u8; TAG_BYTES]) -> [u8; NONCE_LEN] {
    *tag.first_chunk().expect("a tag is longer than a nonce")
}

fn header_for(sealed_bytes: usize) -> [u8; HEADER_BYTES] {
    let [high, low] = (sealed_bytes as u16).to_be_bytes();
    [APPLICATION_DATA, 3, 3, high, low]
}

/// What a record authenticates beside its text.
fn context(header: [u8; HEADER_BYTES], last_tag: [u8; TAG_BYTES]) -> [u8; HEADER_BYTES + TAG_BYTES] {
    let mut context = [0; HEADER_BYTES + TAG_BYTES];
    context[..HEADER_BYTES].copy_from_slice(&header);
    context[HEADER_BYTES..].copy_from_slice(&last_tag);
    context
}

pub struct Records {
    sending: Key,
    receiving: Key,
    schedule: KeySchedule,
    nonces: NonceMaker,
    /// The last record's tag. Zeros before the first, and after the listener's [opening](Records::seal_opening).
    tag_sent: [u8; TAG_BYTES],
    tag_received: [u8; TAG_BYTES],
    awaits_opening: bool,
}

/// What [`Records::open`] made of a buffer.
pub struct Opened {
    /// The plain text is now at the front, and this long.
    pub plain_bytes: usize,
    /// From here on the buffer holds the start of a record.
    pub used_bytes: usize,
}

impl Records {
    pub fn new(secrets: ExtractedSecrets, schedule: KeySchedule) -> Result<Records, Error> {
        Ok(Records {
            sending: Key::new(secrets.tx)?,
            receiving: Key::new(secrets.rx)?,
            nonces: NonceMaker::new()?,
            tag_sent: [0; TAG_BYTES],
            tag_received: [0; TAG_BYTES],
            awaits_opening: matches!(schedule, KeySchedule::Dialler(_)),
            schedule,
        })
    }

    /// Appends the listener's first record. Its nonce is fixed, so `plain` must be the same in every process of a release.
    pub fn seal_opening(&mut self, plain: &[u8], out: &mut Vec<u8>) {
        assert_eq!(self.sending.sequence, 0, "a nonce would be used twice");
        self.sending.sequence += 1;
        let header = header_for(plain.len() + 1 + TAG_BYTES);
        let mut text = [plain, &[APPLICATION_DATA]].concat();
        let tag = seal_with(&self.sending.aead, self.sending.iv, &header, &mut text);
        out.extend([&header[..], &text, &tag].concat());
    }

    fn seal_one(&mut self, kind: u8, plain: &mut [u8], out: &mut Vec<u8>) {
        let header = header_for(NONCE_LEN + plain.len() + 1 + TAG_BYTES);
        out.extend_from_slice(&header);
        let start = out.len();
        out.extend_from_slice(&[0; NONCE_LEN]);
        plain.chunks(COPY_BYTES).for_each(|part| out.extend_from_slice(part));
        out.push(kind);
        let nonce = self.nonces.nonce_for(self.tag_sent, kind, plain);
        out[start..start + NONCE_LEN].copy_from_slice(&nonce);
        let text = &mut out[start + NONCE_LEN..];
        self.tag_sent = seal_with(&self.sending.aead, nonce, &context(header, self.tag_sent), text);
        self.sending.sequence += 1;
        out.extend_from_slice(&self.tag_sent);
    }

    /// Appends `plain` to `out` as records, and leaves it garbled.
    pub fn seal(&mut self, plain: &mut [u8], out: &mut Vec<u8>) {
        for part in plain.chunks_mut(MAX_PLAIN_BYTES) {
            if self.sending.sequence >= RECORDS_PER_KEY {
                self.seal_one(HANDSHAKE, &mut KEY_UPDATE.to_vec(), out);
                let next = match &mut self.schedule {
                    KeySchedule::Dialler(schedule) => schedule.update_tx_secret(),
                    KeySchedule::Listener(schedule) => schedule.update_tx_secret(),
                };
                self.sending = next.and_then(Key::new).expect("the next key is of the same suite");
            }
            self.seal_one(APPLICATION_DATA, part, out);
        }
    }

    /// Opens every whole record in `buffer`. Decrypting moves the text down over the headers and tags, so
    /// that it comes out in one piece at no extra cost.
    pub fn open(&mut self, buffer: &mut [u8]) -> Result<Opened, Error> {
        let mut plain_bytes = 0;
        let mut used_bytes = 0;
        while let Some(&header) = buffer[used_bytes..].first_chunk::<HEADER_BYTES>() {
            let sealed_bytes = usize::from(u16::from_be_bytes([header[3], header[4]]));
            if sealed_bytes > MAX_SEALED_BYTES {
                return Err(Error::PeerSentOversizedRecord);
            }
            let end = used_bytes + HEADER_BYTES + sealed_bytes;
            let Some(window) = buffer.get_mut(plain_bytes..end) else { break };
            let padded = self.open_one(header, window, used_bytes + HEADER_BYTES - plain_bytes)?;
            let len = padded.iter().rposition(|&byte| byte != 0).ok_or(Error::DecryptError)?;
            match (padded[len], &padded[..len]) {
                (APPLICATION_DATA, _) => plain_bytes += len,
                (HANDSHAKE, KEY_UPDATE) => {
                    self.receiving = Key::new(match &mut self.schedule {
                        KeySchedule::Dialler(schedule) => schedule.update_rx_secret()?,
                        KeySchedule::Listener(schedule) => schedule.update_rx_secret()?,
                    })?;
                }
                _ => return Err(InvalidMessage::InvalidContentType.into()),
            }
            used_bytes = end;
        }
        Ok(Opened { plain_bytes, used_bytes })
    }

    /// The record's body is in `window` from `start` on. Its text comes out at the front.
    fn open_one<'a>(
        &mut self,
        header: [u8; HEADER_BYTES],
        window: &'a mut [u8],
        start: usize,
    ) -> Result<&'a [u8], Error> {
        let context = context(header, self.tag_received);
        let (nonce, beside, start) = if std::mem::take(&mut self.awaits_opening) {
            (self.receiving.iv, &header[..], start)
        } else {
            let (nonce, sealed) = window[start..].split_first_chunk().ok_or(Error::DecryptError)?;
            self.tag_received = *sealed.last_chunk().ok_or(Error::DecryptError)?;
            (*nonce, &context[..], start + NONCE_LEN)
        };
        let nonce = Nonce::assume_unique_for_key(nonce);
        let opened = self.receiving.aead.open_within(nonce, Aad::from(beside), window, start..);
        opened.map(|text| &*text).map_err(|_| Error::DecryptError)
    }
}

#[cfg(test)]
impl Records {
    /// What a copy of the process would send next. This one goes on as if it had not.
    pub fn seal_as_copy(&mut self, texts: &[&[u8]]) -> Vec<Vec<u8>> {
        let before = (self.sending.sequence, self.tag_sent);
        let seal = |text: &&[u8]| {
            let mut record = Vec::new();
            self.seal_one(APPLICATION_DATA, &mut text.to_vec(), &mut record);
            record
        };
        let records = texts.iter().map(seal).collect();
        (self.sending.sequence, self.tag_sent) = before;
        records
    }
}
