//! The signatures that `object_store` does not compute: after `Content-MD5` was added, and for a directory bucket.

use hmac::{Hmac, KeyInit, Mac};
use object_store::aws::{AwsAuthorizer, AwsCredential, AwsCredentialProvider};
use object_store::azure::{AzureAuthorizer, AzureCredentialProvider};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::header::AUTHORIZATION;
use sha2::{Digest, Sha256};
use url::{Position, Url};

use super::http_errors::create_invalid_request_error;

const PAYLOAD_HASH_HEADER: &str = "x-amz-content-sha256";
/// What Signature Version 4 encodes in a query.
const RESERVED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

/// Signature Version 4 must cover `Content-MD5`. Leaves an unsigned request and that of a session as they are.
pub(super) async fn renew_s3_signature(
    request: &mut HttpRequest,
    credentials: &AwsCredentialProvider,
) -> Result<(), HttpError> {
    let Some([_, _, region, "s3", _]) = parse_authorization(request).map(|(scope, _)| scope) else { return Ok(()) };
    let region = region.to_owned();
    let payload_hash = hex::decode(get_header(request, PAYLOAD_HASH_HEADER)).map_err(create_invalid_request_error)?;
    let credential = credentials.get_credential().await.map_err(create_credential_error)?;
    let authorizer = AwsAuthorizer::new(&credential, "s3", &region);
    authorizer.try_authorize(request, Some(&payload_hash)).map_err(create_invalid_request_error)
}

/// A Shared Key signature covers `Content-MD5`. Azure's other kinds of authorization do not.
pub(super) async fn renew_azure_signature(
    request: &mut HttpRequest,
    credentials: &AzureCredentialProvider,
) -> Result<(), HttpError> {
    let authorization = get_header(request, AUTHORIZATION.as_str());
    let Some((account, _)) = authorization.strip_prefix("SharedKey ").and_then(|value| value.split_once(':')) else {
        return Ok(());
    };
    let account = account.to_owned();
    let credential = credentials.get_credential().await.map_err(create_credential_error)?;
    request.headers_mut().remove(AUTHORIZATION);
    AzureAuthorizer::new(&credential, &account).try_authorize(request).map_err(create_invalid_request_error)
}

/// Signs over the path as it is sent, which S3 and S3 Express require. `AwsAuthorizer` encodes it a second time for
/// every `service` but `s3`, so it only sets the headers here, and its signature is replaced.
pub(super) fn sign_request(
    request: &mut HttpRequest,
    credential: &AwsCredential,
    service: &str,
    region: &str,
    signs_payload: bool,
) -> Result<(), HttpError> {
    let authorizer = AwsAuthorizer::new(credential, service, region).with_sign_payload(signs_payload);
    authorizer.try_authorize(request, None).map_err(create_invalid_request_error)?;
    let ([_, scope @ ..], header_names) = parse_authorization(request).expect("the authorizer has set the header");
    let url = Url::parse(&request.uri().to_string()).map_err(create_invalid_request_error)?;

    let encode = |text: &str| utf8_percent_encode(text, RESERVED_CHARACTERS).to_string();
    let mut parameters = Vec::from_iter(url.query_pairs().map(|(name, value)| [encode(&name), encode(&value)]));
    parameters.sort_unstable();
    let query = Vec::from_iter(parameters.iter().map(|parameter| parameter.join("="))).join("&");
    let headers = String::from_iter(header_names.split(';').map(|name| {
        let value =
            if name == "host" { &url[Position::BeforeHost..Position::AfterPort] } else { get_header(request, name) };
        format!("{name}:{}\n", Vec::from_iter(value.split_whitespace()).join(" "))
    }));
    let payload_hash = get_header(request, PAYLOAD_HASH_HEADER);
    let canonical_request = [request.method().as_str(), url.path(), &query, &headers, header_names, payload_hash];
    let request_hash = hex::encode(Sha256::digest(canonical_request.join("\n")));
    let signed_text =
        ["AWS4-HMAC-SHA256", get_header(request, "x-amz-date"), &scope.join("/"), &request_hash].join("\n");

    let secret = format!("AWS4{}", credential.secret_key).into_bytes();
    let signature = scope.into_iter().chain([&*signed_text]).fold(secret, |key, text| {
        let mac = Hmac::<Sha256>::new_from_slice(&key).expect("HMAC accepts a key of any length");
        mac.chain_update(text).finalize().into_bytes().to_vec()
    });
    let (fields, _) = get_header(request, AUTHORIZATION.as_str()).rsplit_once('=').expect("the signature is last");
    let authorization = format!("{fields}={}", hex::encode(signature)).parse().map_err(create_invalid_request_error)?;
    request.headers_mut().insert(AUTHORIZATION, authorization);
    Ok(())
}

/// Returns the key id, date, region, service and terminator, and the names of the signed headers.
fn parse_authorization(request: &HttpRequest) -> Option<([&str; 5], &str)> {
    let (credential, remainder) = get_header(request, AUTHORIZATION.as_str()).rsplit_once(", SignedHeaders=")?;
    let mut scope = Vec::from_iter(credential.rsplitn(5, '/'));
    scope.reverse();
    Some((scope.try_into().ok()?, remainder.split_once(',')?.0))
}

/// Empty if the header is absent.
fn get_header<'a>(request: &'a HttpRequest, name: &str) -> &'a str {
    request.headers().get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

fn create_credential_error(error: object_store::Error) -> HttpError {
    HttpError::new(HttpErrorKind::Connect, error)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For `s3express` the library gets the decoded path, which it then encodes once.
    #[test]
    fn signature_covers_the_path_as_sent() {
        let credential = AwsCredential { key_id: "a/b".into(), secret_key: "secret".into(), token: Some("t".into()) };
        let create_request = |target| {
            let mut request = HttpRequest::new(b"body".to_vec().into());
            *request.uri_mut() = format!("http://127.0.0.1:9000{target}").parse().unwrap();
            request.headers_mut().insert("if-match", " a  b ".parse().unwrap());
            request
        };
        let targets = ["/b/log/1", "/b/%C3%A4%20x", "/b?session", "/b?prefix=a+b%2F~*&list-type=2"];
        let cases = targets.map(|target| ("s3", target, target));
        for (service, target, library_target) in cases.into_iter().chain([("s3express", "/env%3Dprod", "/env=prod")]) {
            let mut signed_pairs = std::iter::repeat_with(|| {
                let [mut actual, mut expected] = [target, library_target].map(create_request);
                sign_request(&mut actual, &credential, service, "us-east-1", true).unwrap();
                AwsAuthorizer::new(&credential, service, "us-east-1").try_authorize(&mut expected, None).unwrap();
                [actual, expected].map(|request| request.headers().clone())
            });
            let [actual, expected] = signed_pairs.find(|[a, b]| a["x-amz-date"] == b["x-amz-date"]).unwrap();
            assert_eq!(actual, expected, "{target}");
        }
    }
}
