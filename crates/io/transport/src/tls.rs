//! The TLS 1.3 handshake, by rustls.
//!
//! Both ends prove that they hold the cluster's key, presented as a raw public key (RFC 7250). With no
//! certificate there is no date to check, so a wrong clock cannot lock a machine out. When the handshake is
//! over, rustls hands the traffic keys to [`Records`].

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption, UnbufferedClientConnection};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, ring as provider};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, UnbufferedServerConnection};
use rustls::sign::CertifiedKey;
use rustls::unbuffered::{ConnectionState, UnbufferedStatus};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
};

use crate::cluster_file::Secret;
use crate::records::{KeySchedule, Records};

/// An honest peer's whole handshake is under 1 KiB. A stranger may not make us hold more than this.
const MAX_HANDSHAKE_BYTES: usize = 4 << 10;
/// What precedes an Ed25519 seed in PKCS #8 (RFC 8410, section 7).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// How a handshake fails when the other end holds another key.
pub const OTHER_KEY: Error = Error::InvalidCertificate(CertificateError::UnknownIssuer);

pub struct Credentials {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
}

impl Credentials {
    pub fn new(secret: &Secret) -> Credentials {
        Credentials::build(secret).expect("any seed is an Ed25519 key, and ring supports TLS 1.3")
    }

    fn build(secret: &Secret) -> Result<Credentials, Error> {
        #[allow(
            deprecated,
            reason = "ring has no post-quantum key exchange; crates/core/wire/wire-format.md says so"
        )]
        let crypto = Arc::new(CryptoProvider {
            cipher_suites: vec![provider::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![provider::kx_group::X25519],
            ..provider::default_provider()
        });
        let key =
            provider::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from([PKCS8_PREFIX, &secret.0].concat()))?;
        let public = key.public_key().ok_or(OTHER_KEY)?.into_owned();
        let identity = Arc::new(CertifiedKey::new(vec![public.to_vec().into()], key));
        let verifier = Arc::new(SameKey { public, algorithms: crypto.signature_verification_algorithms });

        let mut client = ClientConfig::builder_with_provider(crypto.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(identity.clone())));
        client.resumption = Resumption::disabled();
        client.enable_sni = false;
        client.enable_secret_extraction = true;

        let mut server = ServerConfig::builder_with_provider(crypto)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity)));
        server.send_tls13_tickets = 0;
        server.enable_secret_extraction = true;
        Ok(Credentials { client: Arc::new(client), server: Arc::new(server) })
    }
}

/// Admits whoever signs the handshake with our own key.
#[derive(Debug)]
struct SameKey {
    public: SubjectPublicKeyInfoDer<'static>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl SameKey {
    fn check(&self, presented: &[u8]) -> Result<(), Error> {
        if presented == self.public.as_ref() { Ok(()) } else { Err(OTHER_KEY) }
    }
}

/// The methods that rustls's two verifier traits have in common.
macro_rules! verify_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            _: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            rustls::crypto::verify_tls13_signature_with_raw_key(
                message,
                &self.public,
                signed,
                &self.algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for SameKey {
    fn verify_server_cert(
        &self,
        presented: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(presented).map(|()| ServerCertVerified::assertion())
    }

    verify_signatures!();
}

impl ClientCertVerifier for SameKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        presented: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(presented).map(|()| ClientCertVerified::assertion())
    }

    verify_signatures!();
}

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
        let name = ServerName::try_from("holdfast").expect("a valid name");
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
