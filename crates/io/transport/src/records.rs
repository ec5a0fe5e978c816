//! TLS 1.3 records (RFC 8446, section 5), sealed and opened in place with the keys that rustls agreed.
//!
//! rustls's own record layer allocates and copies for each record in both directions. This one takes the
//! part that kernel TLS would: it does the AEAD, by ring, and rustls keeps the key schedule.

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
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
    /// The next record's number. Never repeats under one key.
    sequence: u64,
}

impl Key {
    fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Key, Error> {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            return Err(Error::EncryptError);
        };
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).map_err(|_| Error::EncryptError)?;
        let iv = iv.as_ref().try_into().map_err(|_| Error::EncryptError)?;
        Ok(Key { aead: LessSafeKey::new(key), iv, sequence })
    }

    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        nonce[4..].iter_mut().zip(self.sequence.to_be_bytes()).for_each(|(byte, with)| *byte ^= with);
        self.sequence += 1;
        Nonce::assume_unique_for_key(nonce)
    }

    fn seal(&mut self, kind: u8, plain: &[u8], out: &mut Vec<u8>) {
        let [high, low] = ((plain.len() + 1 + TAG_BYTES) as u16).to_be_bytes();
        let header = [APPLICATION_DATA, 3, 3, high, low];
        out.extend_from_slice(&header);
        let body = out.len();
        plain.chunks(COPY_BYTES).for_each(|part| out.extend_from_slice(part));
        out.push(kind);
        let nonce = self.next_nonce();
        let tag = self.aead.seal_in_place_separate_tag(nonce, Aad::from(header), &mut out[body..]);
        out.extend_from_slice(tag.expect("a record is far below AES-GCM's limit").as_ref());
    }
}

pub struct Records {
    sending: Key,
    receiving: Key,
    schedule: KeySchedule,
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
        Ok(Records { sending: Key::new(secrets.tx)?, receiving: Key::new(secrets.rx)?, schedule })
    }

    /// Appends `plain` to `out` as records.
    pub fn seal(&mut self, plain: &[u8], out: &mut Vec<u8>) {
        for part in plain.chunks(MAX_PLAIN_BYTES) {
            if self.sending.sequence >= RECORDS_PER_KEY {
                self.sending.seal(HANDSHAKE, KEY_UPDATE, out);
                let next = match &mut self.schedule {
                    KeySchedule::Dialler(schedule) => schedule.update_tx_secret(),
                    KeySchedule::Listener(schedule) => schedule.update_tx_secret(),
                };
                self.sending = next.and_then(Key::new).expect("the next key is of the same suite");
            }
            self.sending.seal(APPLICATION_DATA, part, out);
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
            let start = used_bytes + HEADER_BYTES;
            let end = used_bytes + HEADER_BYTES + sealed_bytes;
            let Some(window) = buffer.get_mut(plain_bytes..end) else { break };
            let nonce = self.receiving.next_nonce();
            let opened =
                self.receiving.aead.open_within(nonce, Aad::from(header), window, start - plain_bytes..);
            let padded = &*opened.map_err(|_| Error::DecryptError)?;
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
}
