//! Environment variables with usable and unusable values. Opening a bucket sends no request.

use std::os::unix::ffi::OsStringExt;

use super::test_server::open_bucket_with;
use super::*;

const LOOPBACK_ENDPOINT: &str = "http://127.0.0.1:9000";

fn open_with(variables: &[(&str, &str)]) -> Result<Bucket, BucketError> {
    let scheme = match variables[0].0.split('_').next() {
        Some("GOOGLE") => "gs",
        Some("AZURE") => "az",
        _ => "s3",
    };
    let keys = [("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test"), ("GOOGLE_BEARER_TOKEN", "test")];
    open_bucket_with(BucketOptions::new(format!("{scheme}://test/db")), &[&keys, variables].concat())
}

#[test]
fn unusable_variable_is_refused_by_name() {
    for (name, value) in [
        ("AWS_SECRET_ACCESS_KEY", "secret\n"),
        ("AWS_ACCESS_KEY_ID", ""),
        ("AWS_REGION", "us east 1"),
        ("AWS_ENDPOINT_URL", "localhost:9000"),
        ("AWS_ENDPOINT", "https://user:secret@localhost"),
        ("AWS_ALLOW_HTTP", "maybe"),
        ("AWS_DISABLE_BULK_DELETE", "maybe"),
        ("AWS_CHECKSUM_ALGORITHM", "md4"),
        ("AWS_CONDITIONAL_PUT", "disabled"),
        ("AWS_CONNECT_TIMEOUT", "0s"),
        ("AWS_TIMEOUT", "soon"),
        ("AWS_HTTP2_MAX_FRAME_SIZE", "1"),
        ("AWS_DEFAULT_CONTENT_TYPE", "application/json"),
        ("AWS_WEB_IDENTITY_TOKEN_FILE", "/absent/secret"),
        ("AWS_PROXY_URL", "ftp://user:secret@localhost"),
        ("GOOGLE_SERVICE_ACCOUNT_KEY", "{"),
        ("GOOGLE_APPLICATION_CREDENTIALS", "/absent"),
        ("AZURE_STORAGE_ACCOUNT_KEY", "secret!"),
        ("AZURE_USE_FABRIC_ENDPOINT", "maybe"),
        ("HTTPS_PROXY", "http://user:secret@local host"),
        ("all_proxy", "socks5://localhost"),
        ("SSL_CERT_FILE", "/absent"),
    ] {
        let message = open_with(&[(name, value)]).expect_err(name).to_string();
        let expected = format!("invalid environment variable {name}: ");
        assert!(message.starts_with(&expected) && !message.contains("secret"), "{message}");
    }
    let message = open_with(&[("AWS_ALLOW_HTTP", "a"), ("AWS_SKIP_SIGNATURE", "b")]).unwrap_err().to_string();
    assert!(message.contains("variable AWS_SKIP_SIGNATURE: "), "{message}");
    let environment = Environment([("AWS_REGION".to_owned(), OsStringExt::from_vec(vec![0xff]))].into());
    let result =
        Bucket::create(BucketOptions::new("s3://test"), BucketClass::Regional, &Default::default(), &environment);
    assert!(result.unwrap_err().to_string().contains("AWS_REGION: it is not UTF-8"));
}

#[test]
fn usable_and_unrelated_variables_are_accepted() {
    for variables in [
        &[("AWS_SESSION_TOKEN", ""), ("AWS_PAGER", ""), ("AWS_USE_DUALSTACK_ENDPOINT", "1"), ("AWS_REGION", "auto")][..],
        &[("AZURE_USE_FABRIC_ENDPOINT", "false"), ("AWS_REGION", "")],
        &[("AWS_POOL_IDLE_TIMEOUT", "0s")],
        &[("http_proxy", "localhost:3128"), ("HTTPS_PROXY", "http://localhost"), ("ALL_PROXY", "socks5://localhost")],
    ] {
        open_with(variables).unwrap();
    }
    let options = BucketOptions::new("s3://test").with_endpoint(LOOPBACK_ENDPOINT);
    open_bucket_with(options, &[("ALL_PROXY", "socks5://localhost"), ("SSL_CERT_FILE", "/absent")]).unwrap();
}
