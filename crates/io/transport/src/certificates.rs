//! The authority that a cluster's secret stands for, and the certificates that it signs.
//!
//! A certificate's first name is `ROLE.ID.key.holdfast`. A node's also has [`NODE_NAMES`], so that no other can accept connections.
//! If it was granted, its last name is `MILLISECONDS.granted.holdfast`.
//! Keys are Ed25519 seeds. rcgen writes the certificates, and rustls verifies them.

use std::fmt;

use holdfast_wire::Role;
use holdfast_wire::keys::{GrantTime, Key, KeyId};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, PKCS_ED25519, SanType};
use ring::hmac;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use serde::{Deserialize, Serialize};
use webpki::EndEntityCert;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// What precedes an Ed25519 seed in PKCS #8 (RFC 8410, section 7).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// A node's certificate is good for any name that ends so.
pub const NODE_NAMES: &str = ".node.holdfast";
const KEY_NAMES: &str = ".key.holdfast";
const TIME_NAMES: &str = ".granted.holdfast";
const CHECK_BITS: u32 = 16;

/// The seed of an Ed25519 key.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(#[serde(with = "hex")] pub [u8; 32]);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("<secret>")
    }
}

impl Secret {
    pub fn random() -> Secret {
        Secret(rand::random())
    }

    /// The key with which the holders of an authority's secret sign their handshakes, so that the authority signs only certificates.
    pub fn derive(&self) -> Secret {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), b"holdfast handshake key");
        Secret(tag.as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }

    pub fn as_pkcs8(&self) -> PrivatePkcs8KeyDer<'static> {
        [PKCS8_PREFIX, &self.0].concat().into()
    }

    fn key_pair(&self) -> KeyPair {
        KeyPair::from_pkcs8_der_and_sign_algo(&self.as_pkcs8(), &PKCS_ED25519).expect("any seed is a key")
    }
}

/// An id whose last bits tie it to the cluster, so that one that is mistyped is not revoked in vain.
pub fn seal_id(cluster: &[u8; 16], number: u64) -> KeyId {
    let name = number >> CHECK_BITS;
    KeyId(name << CHECK_BITS | xxh3_64_with_seed(cluster, name) >> (u64::BITS - CHECK_BITS))
}

/// Of the key that the restore with this epoch grants to the nodes' workers.
pub fn workers_key_id(cluster: &[u8; 16], restorer: holdfast_wire::Epoch) -> KeyId {
    seal_id(cluster, xxh3_64_with_seed(b"restore", restorer))
}

/// In DER.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate(#[serde(with = "hex")] pub Vec<u8>);

impl Certificate {
    pub fn der(&self) -> CertificateDer<'static> {
        self.0.clone().into()
    }
}

/// A private key, and what its holder needs to prove its roles and to check its peers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    pub private_key: Secret,
    /// Newest first. There are two if it was granted during a rotation.
    pub signed: Vec<Signed>,
}

/// One authority's part of a [`Grant`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Signed {
    pub authority: Certificate,
    /// One for each role. Only a machine with several nodes has more than one.
    pub certificates: Vec<Certificate>,
}

impl Signed {
    /// Certifies `holder` in these roles under the authority of `secret`. Unless it is `granted`, it goes by the authority's id.
    pub fn by(
        secret: &Secret,
        cluster: &[u8; 16],
        holder: &Secret,
        granted: Option<(KeyId, GrantTime)>,
        roles: &[Role],
    ) -> Signed {
        let own_key = secret.key_pair();
        let own_id = seal_id(cluster, xxh3_64(own_key.public_key_raw()));
        let mut own = describe(own_id, Role::Operator, "authority");
        own.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        let keep = |made: Result<rcgen::Certificate, rcgen::Error>| {
            Certificate(made.expect("Ed25519 signs anything").der().to_vec())
        };
        let authority = keep(own.self_signed(&own_key));
        let (issuer, holder) = (Issuer::new(own, own_key), holder.key_pair());
        let certify = |&role: &Role| {
            let mut params = describe(granted.map_or(own_id, |(id, _)| id), role, "key");
            if let (Some((_, time)), Role::Node(_)) = (granted, role) {
                let name = format!("{time}{TIME_NAMES}");
                params.subject_alt_names.push(SanType::DnsName(name.try_into().expect("it is ASCII")));
            }
            keep(params.signed_by(&holder, &issuer))
        };
        Signed { authority, certificates: roles.iter().map(certify).collect() }
    }

    /// What a certificate says, if it names this authority as its issuer. It does not check the signature.
    pub fn read(&self, certificate: &CertificateDer<'_>) -> Option<Key> {
        let authority = CertificateDer::from(&self.authority.0[..]);
        let authority = EndEntityCert::try_from(&authority).ok()?;
        let certificate = EndEntityCert::try_from(certificate).ok()?;
        let (id, role) = read_name(&certificate).filter(|_| certificate.issuer() == authority.subject())?;
        Some(Key { authority: read_name(&authority)?.0, id, role })
    }

    /// Each certificate that can be read, with what it says.
    pub fn keys(&self) -> impl Iterator<Item = (Key, &Certificate)> {
        self.certificates.iter().filter_map(|certificate| Some((self.read(&certificate.der())?, certificate)))
    }
}

fn describe(id: KeyId, role: Role, kind: &str) -> CertificateParams {
    let label = match role {
        Role::ReadOnly => "read-only".into(),
        Role::Program => "program".into(),
        Role::Operator => "operator".into(),
        Role::Node(node) => format!("node-{node}"),
    };
    let mut names = vec![format!("{label}.{id}{KEY_NAMES}")];
    names.extend(matches!(role, Role::Node(_)).then(|| format!("*{NODE_NAMES}")));
    let mut params = CertificateParams::new(names).expect("the names are ASCII");
    params.distinguished_name.push(DnType::CommonName, format!("Holdfast {kind} {id}"));
    params
}

pub fn read_grant_time(certificate: &CertificateDer<'_>) -> Option<GrantTime> {
    let certificate = EndEntityCert::try_from(certificate).ok()?;
    certificate.valid_dns_names().find_map(|name| name.strip_suffix(TIME_NAMES)?.parse().ok())
}

fn read_name(certificate: &EndEntityCert<'_>) -> Option<(KeyId, Role)> {
    let (label, id) = certificate.valid_dns_names().next()?.strip_suffix(KEY_NAMES)?.split_once('.')?;
    let role = match label {
        "read-only" => Role::ReadOnly,
        "program" => Role::Program,
        "operator" => Role::Operator,
        _ => Role::Node(label.strip_prefix("node-")?.parse().ok()?),
    };
    Some((id.parse().ok()?, role))
}
