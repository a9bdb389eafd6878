//! TLS settings from PEM text. A client trusts only the certificate authorities that it is given.

use std::sync::Arc;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};

use crate::NetError;

#[derive(Clone)]
pub struct ClientTls {
    config: Arc<ClientConfig>,
    server_name: Option<ServerName<'static>>,
}

impl ClientTls {
    /// A node's certificate must chain to one in `ca_certificate_pem` and name the host of its address.
    pub fn from_pem(ca_certificate_pem: &[u8]) -> Result<Self, NetError> {
        let mut roots = RootCertStore::empty();
        for certificate in parse_certificates(ca_certificate_pem)? {
            roots.add(certificate).map_err(convert_error)?;
        }
        let mut config = ClientConfig::builder_with_provider(create_provider())
            .with_safe_default_protocol_versions()
            .map_err(convert_error)?
            .with_root_certificates(roots)
            .with_no_client_auth();
        // The session cache has a lock and single-use tickets, neither of which survives a fork.
        config.resumption = rustls::client::Resumption::disabled();
        Ok(Self { config: Arc::new(config), server_name: None })
    }

    /// Requires `name` in the certificate instead of the host of the address.
    pub fn with_server_name(self, name: &str) -> Result<Self, NetError> {
        Ok(Self { server_name: Some(parse_server_name(name)?), ..self })
    }

    pub(crate) async fn connect<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        address: &str,
        stream: S,
    ) -> Result<client::TlsStream<S>, NetError> {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
        let server_name = self.server_name.clone().map_or_else(|| parse_server_name(host), Ok)?;
        TlsConnector::from(self.config.clone()).connect(server_name, stream).await.map_err(classify_handshake_error)
    }
}

#[derive(Clone)]
pub struct ServerTls {
    config: Arc<ServerConfig>,
    /// Never empty.
    chain: Arc<[CertificateDer<'static>]>,
}

impl ServerTls {
    pub fn from_pem(certificate_chain_pem: &[u8], private_key_pem: &[u8]) -> Result<Self, NetError> {
        // The parser's error can quote the key, so it is not passed on.
        let private_key = PrivateKeyDer::from_pem_slice(private_key_pem)
            .map_err(|_| NetError::Tls("the private key is not valid PEM".to_owned()))?;
        let chain = parse_certificates(certificate_chain_pem)?;
        let config = ServerConfig::builder_with_provider(create_provider())
            .with_safe_default_protocol_versions()
            .map_err(convert_error)?
            .with_no_client_auth()
            .with_single_cert(chain.clone(), private_key)
            .map_err(convert_error)?;
        Ok(Self { config: Arc::new(config), chain: chain.into() })
    }

    /// Verifies the certificate chain as would a client that trusts `authority_der` and requires `server_name`.
    pub fn verify_chain(&self, authority_der: &[u8], server_name: &str) -> Result<(), NetError> {
        let mut roots = RootCertStore::empty();
        roots.add(authority_der.into()).map_err(convert_error)?;
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), create_provider()).build();
        let verifier = verifier.map_err(|error| NetError::Tls(error.to_string()))?;
        let server_name = parse_server_name(server_name)?;
        let result = verifier.verify_server_cert(&self.chain[0], &self.chain[1..], &server_name, &[], UnixTime::now());
        result.map(drop).map_err(convert_error)
    }

    /// For a protocol whose library performs the handshake.
    pub fn create_acceptor(&self) -> TlsAcceptor {
        TlsAcceptor::from(self.config.clone())
    }

    /// Performs the server's TLS handshake, for this protocol or for HTTP.
    pub async fn accept<S: AsyncRead + AsyncWrite + Unpin>(&self, stream: S) -> Result<server::TlsStream<S>, NetError> {
        self.create_acceptor().accept(stream).await.map_err(classify_handshake_error)
    }
}

fn create_provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::aws_lc_rs::default_provider())
}

fn parse_certificates(pem: &[u8]) -> Result<Vec<CertificateDer<'static>>, NetError> {
    match CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>() {
        Ok(certificates) if !certificates.is_empty() => Ok(certificates),
        _ => Err(NetError::Tls("the PEM text holds no valid certificate".to_owned())),
    }
}

fn parse_server_name(name: &str) -> Result<ServerName<'static>, NetError> {
    ServerName::try_from(name.to_owned())
        .map_err(|_| NetError::Tls(format!("{name:?} is neither a DNS name nor an IP address")))
}

/// Separates protocol and certificate errors, which are permanent, from socket errors.
fn classify_handshake_error(error: std::io::Error) -> NetError {
    error.downcast::<rustls::Error>().map_or_else(NetError::Io, convert_error)
}

fn convert_error(error: rustls::Error) -> NetError {
    NetError::Tls(error.to_string())
}
