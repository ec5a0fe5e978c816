//! The TLS 1.3 handshake, by rustls.
//!
//! Each end shows a certificate, which [`Credentials`] has rustls check. When the handshake is over, rustls hands the traffic keys
//! to [`Records`].

use holdfast_wire::keys::{GrantTime, Key};
use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, UnbufferedStatus};
use rustls::{CertificateError, Error};

use crate::certificates::read_grant_time;
use crate::credentials::Credentials;
use crate::records::{KeySchedule, Records};

/// An honest peer's whole handshake is under 2 KiB. A stranger may not make us hold more than this.
const MAX_HANDSHAKE_BYTES: usize = 4 << 10;
/// How a handshake fails when the other end has none of our authorities.
pub const OTHER_KEY: Error = Error::InvalidCertificate(CertificateError::UnknownIssuer);

enum Side {
    Dialler(UnbufferedClientConnection),
    Listener(UnbufferedServerConnection),
}

pub struct Handshake {
    side: Side,
    unread: Vec<u8>,
    received_bytes: usize,
}

impl Handshake {
    pub fn dial(credentials: &Credentials) -> Result<Box<Handshake>, Error> {
        let name = credentials.server_name.clone();
        Ok(Handshake::new(Side::Dialler(UnbufferedClientConnection::new(credentials.client.clone(), name)?)))
    }

    pub fn accept(credentials: &Credentials) -> Result<Box<Handshake>, Error> {
        Ok(Handshake::new(Side::Listener(UnbufferedServerConnection::new(credentials.server.clone())?)))
    }

    fn new(side: Side) -> Box<Handshake> {
        Box::new(Handshake { side, unread: Vec::new(), received_bytes: 0 })
    }

    /// Takes what has arrived, appends what must be sent to `out`, and returns whether the handshake is over.
    ///
    /// Never call it after an error. rustls would then send an alert, under the nonce that a [copy](holdfast_wire::copies) of this
    /// process uses for its flight.
    pub fn advance(&mut self, received: &[u8], out: &mut Vec<u8>) -> Result<bool, Error> {
        self.received_bytes += received.len();
        if self.received_bytes > MAX_HANDSHAKE_BYTES {
            return Err(Error::PeerSentOversizedRecord);
        }
        self.unread.extend_from_slice(received);
        loop {
            let (used, over) = match &mut self.side {
                Side::Dialler(tls) => step(tls.process_tls_records(&mut self.unread), out)?,
                Side::Listener(tls) => step(tls.process_tls_records(&mut self.unread), out)?,
            };
            self.unread.drain(..used);
            if let Some(over) = over {
                return Ok(over);
            }
        }
    }

    /// What the other end has proved, once the handshake is over.
    pub fn peer_key(&self, credentials: &Credentials) -> Result<(Key, GrantTime), Error> {
        let chain = match &self.side {
            Side::Dialler(tls) => tls.peer_certificates(),
            Side::Listener(tls) => tls.peer_certificates(),
        };
        let certificate = chain.and_then(<[_]>::first).ok_or(OTHER_KEY)?;
        Ok((credentials.read(certificate).ok_or(OTHER_KEY)?, read_grant_time(certificate).unwrap_or(0)))
    }

    /// No record can be left unread here: the listener speaks first, once it has the dialler's last flight.
    pub fn finish(self) -> Result<Records, Error> {
        match self.side {
            Side::Dialler(tls) => {
                let (secrets, schedule) = tls.dangerous_into_kernel_connection()?;
                Records::new(secrets, KeySchedule::Dialler(schedule))
            }
            Side::Listener(tls) => {
                let (secrets, schedule) = tls.dangerous_into_kernel_connection()?;
                Records::new(secrets, KeySchedule::Listener(schedule))
            }
        }
    }
}

/// Returns the bytes used and, if rustls has nothing more to do now, whether the handshake is over.
fn step<T>(status: UnbufferedStatus<'_, '_, T>, out: &mut Vec<u8>) -> Result<(usize, Option<bool>), Error> {
    let over = match status.state? {
        ConnectionState::EncodeTlsData(mut flight) => {
            let mut bytes = [0; MAX_HANDSHAKE_BYTES];
            let len = flight.encode(&mut bytes).map_err(|error| Error::General(error.to_string()))?;
            out.extend_from_slice(&bytes[..len]);
            None
        }
        ConnectionState::TransmitTlsData(flight) => {
            flight.done();
            None
        }
        ConnectionState::BlockedHandshake => Some(false),
        ConnectionState::WriteTraffic(_) => Some(true),
        _ => return Err(Error::HandshakeNotComplete),
    };
    Ok((status.discard, over))
}
