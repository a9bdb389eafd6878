//! Whether peers and clients accept the node's certificate, and until when.

use std::time::{Duration, SystemTime};

use slotdb_format::time::DAY;
use slotdb_net::ServerTls;
use x509_parser::certificate::Validity;
use x509_parser::pem::Pem;
use x509_parser::time::ASN1Time;

use super::files::{CA_CERTIFICATE_FILE, CERTIFICATE_FILE, NODE_SERVER_NAME};

const WARNING_PERIOD: Duration = Duration::from_secs(30 * DAY.as_secs());
const REMEDY: &str = "replace the certificates (`slotdb security init` creates new ones)";

/// The first `notAfter` on the path from the node's certificate to its authority.
#[derive(Clone, Copy)]
pub struct CertificateExpiry {
    file_name: &'static str,
    not_after: ASN1Time,
}

/// A file name and the cause.
type FileError = (&'static str, String);

struct Certificate {
    der: Vec<u8>,
    validity: Validity,
}

impl CertificateExpiry {
    /// Fails unless `chain_pem`, from which `server_tls` was built, is valid now under an authority of
    /// `authorities_pem` that is valid now. rustls ignores an authority's dates, but other TLS clients do not.
    pub(super) fn verify_chain(
        server_tls: &ServerTls,
        chain_pem: &str,
        authorities_pem: &str,
    ) -> Result<Self, FileError> {
        let chain = parse_certificates(CERTIFICATE_FILE, chain_pem)?;
        check_validity(CERTIFICATE_FILE, &chain[0].validity)?;
        let (mut issuers, mut cause) = (Vec::new(), String::new());
        for authority in parse_certificates(CA_CERTIFICATE_FILE, authorities_pem)? {
            match server_tls.verify_chain(&authority.der, NODE_SERVER_NAME) {
                Ok(()) => issuers.push(authority.validity),
                Err(error) => cause = error.to_string(),
            }
        }
        // During a rotation the file holds several authorities, and one valid issuer suffices.
        let Some(issuer) = issuers.iter().max_by_key(|validity| (validity.is_valid(), validity.not_after)) else {
            let (name, file_name) = (NODE_SERVER_NAME, CA_CERTIFICATE_FILE);
            let message = format!("it must have the name {name} and an issuer in {file_name}: {cause}");
            return Err((CERTIFICATE_FILE, message));
        };
        check_validity(CA_CERTIFICATE_FILE, issuer)?;
        // The chain was verified, so a certificate of it that is not valid now is not on the path.
        let valid_chain = chain.iter().map(|certificate| &certificate.validity).filter(|validity| validity.is_valid());
        Ok(match valid_chain.map(|validity| validity.not_after).min() {
            Some(not_after) if not_after <= issuer.not_after => Self { file_name: CERTIFICATE_FILE, not_after },
            _ => Self { file_name: CA_CERTIFICATE_FILE, not_after: issuer.not_after },
        })
    }

    pub fn get_time(self) -> SystemTime {
        self.not_after.to_datetime().into()
    }

    /// Returns the time left, or after the expiry a message that names the file, the date and the remedy.
    pub fn check_remaining_time(self) -> Result<Duration, String> {
        let Self { file_name, not_after } = self;
        (self.get_time().duration_since(SystemTime::now()))
            .map_err(|_| format!("the certificate in {file_name} expired on {not_after}; {REMEDY}"))
    }

    /// Logs a daily warning for [`WARNING_PERIOD`] before the expiry, and a daily error from then on. Never returns.
    pub(super) async fn log_warnings(self) {
        let Self { file_name, not_after } = self;
        loop {
            let remaining_time = self.check_remaining_time();
            match &remaining_time {
                Ok(time) if *time > WARNING_PERIOD => {}
                Ok(_) => tracing::warn!("the certificate in {file_name} expires on {not_after}; {REMEDY}"),
                Err(message) => tracing::error!("{message}"),
            }
            tokio::time::sleep(remaining_time.map_or(DAY, |time| time.min(DAY))).await;
        }
    }
}

/// The result is never empty.
fn parse_certificates(file_name: &'static str, text: &str) -> Result<Vec<Certificate>, FileError> {
    let blocks = Pem::iter_from_buffer(text.as_bytes()).map_while(Result::ok);
    let certificates = blocks.filter(|block| block.label == "CERTIFICATE").map(|block| {
        let validity = block.parse_x509().ok()?.validity().clone();
        Some(Certificate { der: block.contents, validity })
    });
    let certificates = certificates.collect::<Option<Vec<_>>>().filter(|certificates| !certificates.is_empty());
    certificates.ok_or_else(|| (file_name, "a certificate is not valid X.509 in PEM".to_owned()))
}

fn check_validity(file_name: &'static str, validity: &Validity) -> Result<(), FileError> {
    let (now, Validity { not_before, not_after }) = (ASN1Time::now(), validity);
    if now < *not_before {
        Err((
            file_name,
            format!("the certificate is not valid before {not_before}, and this machine's clock shows {now}"),
        ))
    } else if now > *not_after {
        Err((file_name, format!("the certificate expired on {not_after}; {REMEDY}")))
    } else {
        Ok(())
    }
}
