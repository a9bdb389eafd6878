//! Verifies the checksums that a request has of its body.

use base64::prelude::{BASE64_STANDARD, Engine};
use crc_fast::CrcAlgorithm;
use md5::Md5;
use sha2::{Digest, Sha256};

use super::error::S3Error;
use super::request::S3Request;

type ComputeDigest = fn(&[u8]) -> Vec<u8>;

/// Each of these headers has its digest in Base64.
const CHECKSUM_HEADERS: [(&str, ComputeDigest); 5] = [
    ("content-md5", |body| Md5::digest(body).to_vec()),
    ("x-amz-checksum-sha256", |body| Sha256::digest(body).to_vec()),
    ("x-amz-checksum-crc32", |body| compute_crc(CrcAlgorithm::Crc32IsoHdlc, body)[4..].to_vec()),
    ("x-amz-checksum-crc32c", |body| compute_crc(CrcAlgorithm::Crc32Iscsi, body)[4..].to_vec()),
    ("x-amz-checksum-crc64nvme", |body| compute_crc(CrcAlgorithm::Crc64Nvme, body).to_vec()),
];
const PAYLOAD_HASH_HEADER: &str = "x-amz-content-sha256";

pub fn verify_checksums(request: &S3Request) -> Result<(), S3Error> {
    let create_error = |code, name| S3Error::create_bad_request(code, format_args!("the body does not match {name}"));
    for (name, compute_digest) in CHECKSUM_HEADERS {
        if request.get_header(name).is_some_and(|value| value != BASE64_STANDARD.encode(compute_digest(&request.body)))
        {
            return Err(create_error("BadDigest", name));
        }
    }
    if let Some(value) = request.get_header(PAYLOAD_HASH_HEADER).filter(|value| *value != "UNSIGNED-PAYLOAD") {
        let digest = String::from_iter(Sha256::digest(&request.body).iter().map(|byte| format!("{byte:02x}")));
        if value != digest {
            return Err(create_error("XAmzContentSHA256Mismatch", PAYLOAD_HASH_HEADER));
        }
    }
    Ok(())
}

fn compute_crc(algorithm: CrcAlgorithm, body: &[u8]) -> [u8; 8] {
    crc_fast::checksum(algorithm, body).to_be_bytes()
}
