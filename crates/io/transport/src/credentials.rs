//! What rustls needs to prove a process's role, and to check its peers'.
//!
//! During a rotation a process has a certificate from each of two authorities, and its peer may have either or both. So each end
//! names its authorities, the dialler in the server's name and the listener in its request for a certificate, and both use the newest
//! that they share. Certificates are checked at a fixed date, so that a wrong clock cannot lock a machine out.

use std::sync::Arc;
use std::time::Duration;

use holdfast_wire::Role;
use holdfast_wire::keys::Key;
use rustls::client::{ResolvesClientCert, Resumption};
use rustls::crypto::{CryptoProvider, ring as provider};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, DistinguishedName, Error, RootCertStore, ServerConfig, SignatureScheme};

use crate::certificates::{Grant, NODE_NAMES};

/// Early in 2030, which every certificate's dates include.
const FIXED_DATE: UnixTime = UnixTime::since_unix_epoch(Duration::from_secs(1_900_000_000));

#[derive(Clone)]
pub struct Credentials {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    /// What a dialler asks for.
    pub server_name: ServerName<'static>,
    /// Under its newest authority.
    pub key: Key,
    pub grant: Arc<Grant>,
}

impl Credentials {
    /// Fails unless each of the grant's authorities has certified its key in this role.
    pub fn new(grant: Grant, role: Role) -> Result<Credentials, Error> {
        #[allow(
            deprecated,
            reason = "ring has no post-quantum key exchange; crates/core/wire/wire-format.md says so"
        )]
        let crypto = Arc::new(CryptoProvider {
            cipher_suites: vec![provider::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![provider::kx_group::X25519],
            ..provider::default_provider()
        });
        let mut roots = RootCertStore::empty();
        grant.signed.iter().try_for_each(|signed| roots.add(signed.authority.der()))?;
        let roots = Arc::new(roots);
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), crypto.clone())
            .build()
            .map_err(|error| Error::General(error.to_string()))?;

        let private_key = provider::sign::any_eddsa_type(&grant.private_key.as_pkcs8())?;
        let mut choices: Vec<Choice> = Vec::new();
        for (signed, issuer) in grant.signed.iter().zip(roots.subjects()) {
            let (key, certificate) =
                signed.keys().find(|(key, _)| key.role == role).ok_or(Error::NoCertificatesPresented)?;
            verifier.verify_client_cert(&certificate.der(), &[], FIXED_DATE)?;
            let certified = Arc::new(CertifiedKey::new(vec![certificate.der()], private_key.clone()));
            certified.keys_match()?;
            choices.push(Choice { key, issuer, certified });
        }
        let key = choices[0].key;
        let authorities = Vec::from_iter(choices.iter().map(|choice| choice.key.authority.to_string()));
        let server_name = ServerName::try_from(authorities.join("-") + NODE_NAMES)
            .map_err(|error| Error::General(error.to_string()))?;
        let choices = Arc::new(Choices(choices));

        let mut client = ClientConfig::builder_with_details(crypto.clone(), Arc::new(FixedDate))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_client_cert_resolver(choices.clone());
        client.resumption = Resumption::disabled();
        client.enable_secret_extraction = true;

        let mut server = ServerConfig::builder_with_details(crypto, Arc::new(FixedDate))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(choices);
        server.send_tls13_tickets = 0;
        server.enable_secret_extraction = true;
        Ok(Credentials {
            client: client.into(),
            server: server.into(),
            server_name,
            key,
            grant: grant.into(),
        })
    }

    /// What a peer's certificate says. Call it only once rustls has verified that.
    pub fn read(&self, certificate: &CertificateDer<'_>) -> Option<Key> {
        self.grant.signed.iter().find_map(|signed| signed.read(certificate))
    }
}

#[derive(Debug)]
struct FixedDate;

impl TimeProvider for FixedDate {
    fn current_time(&self) -> Option<UnixTime> {
        Some(FIXED_DATE)
    }
}

/// Our certificate from one authority.
#[derive(Debug)]
struct Choice {
    key: Key,
    issuer: DistinguishedName,
    certified: Arc<CertifiedKey>,
}

/// Newest first, and never empty.
#[derive(Debug)]
struct Choices(Vec<Choice>);

impl Choices {
    /// A peer that shares no authority is shown the newest, by which it finds that out.
    fn pick(&self, is_shared: impl Fn(&Choice) -> bool) -> Option<Arc<CertifiedKey>> {
        let choice = self.0.iter().find(|choice| is_shared(choice)).or(self.0.first());
        choice.map(|choice| choice.certified.clone())
    }
}

impl ResolvesServerCert for Choices {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let asked_for = hello.server_name().unwrap_or_default();
        self.pick(|choice| asked_for.contains(&choice.key.authority.to_string()))
    }
}

impl ResolvesClientCert for Choices {
    fn resolve(&self, issuers: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.pick(|choice| issuers.contains(&choice.issuer.as_ref()))
    }

    fn has_certs(&self) -> bool {
        true
    }
}
