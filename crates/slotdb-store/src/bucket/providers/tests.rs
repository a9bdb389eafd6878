//! The credentials of the log's client and the bulk client. No request is sent to the store.

use std::sync::atomic::AtomicBool;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use object_store::CredentialProvider;

use super::*;
use crate::bucket::store_clock::StoreClock;
use crate::bucket::test_server::{TestServer, create_response};

/// Its token is due for renewal from the start. It has the fields of both AWS and Azure.
async fn start_token_server(is_failing: Arc<AtomicBool>) -> TestServer {
    let expires_at = SystemTime::now() + Duration::from_secs(230);
    let token = serde_json::json!({
        "AccessKeyId": "test",
        "SecretAccessKey": "test",
        "Token": "test",
        "Expiration": humantime::format_rfc3339_seconds(expires_at).to_string(),
        "access_token": "test",
        "expires_on": expires_at.duration_since(UNIX_EPOCH).unwrap().as_secs().to_string(),
    });
    TestServer::start(move |_, _| {
        let status = if is_failing.load(Ordering::Relaxed) { 503 } else { 200 };
        std::future::ready(create_response(status, "", &token.to_string()))
    })
    .await
}

async fn assert_failed_renewal_is_harmless<T>(
    providers: [&Arc<dyn CredentialProvider<Credential = T>>; 2],
    is_failing: &AtomicBool,
) {
    is_failing.store(false, Ordering::Relaxed);
    providers[0].get_credential().await.unwrap();
    is_failing.store(true, Ordering::Relaxed);
    // `object_store` repeats no fetch within 100 ms.
    tokio::time::sleep(Duration::from_millis(300)).await;
    for provider in providers {
        provider.get_credential().await.unwrap();
    }
}

#[tokio::test]
async fn both_clients_keep_their_credentials_while_a_renewal_fails() {
    let (is_failing, directory) = (Arc::new(AtomicBool::new(false)), tempfile::tempdir().unwrap());
    let (server, token_path) = (start_token_server(is_failing.clone()).await, directory.path().join("token"));
    std::fs::write(&token_path, "test").unwrap();
    let variables = [
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", &*server.endpoint),
        ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", token_path.to_str().unwrap()),
        ("AWS_METADATA_ENDPOINT", &server.endpoint),
        ("AZURE_STORAGE_ACCOUNT_NAME", "test"),
        ("AZURE_MSI_ENDPOINT", &server.endpoint),
        ("GOOGLE_BEARER_TOKEN", "test"),
    ];
    let environment = Environment(variables.iter().map(|&(name, value)| (name.into(), value.into())).collect());
    let options = BucketOptions::new("unused").with_endpoint(server.endpoint.replace("http:", "https:"));
    let connector = Connector::new(Duration::from_secs(30), StoreClock::default(), false);

    let clients = create_s3_clients(&options, BucketClass::Regional, "test", &connector, &environment).unwrap();
    assert_failed_renewal_is_harmless(clients.each_ref().map(AmazonS3::credentials), &is_failing).await;
    let clients = create_azure_clients(&options, "test", &connector, &environment).unwrap();
    assert_failed_renewal_is_harmless(clients.each_ref().map(MicrosoftAzure::credentials), &is_failing).await;
    let [log_client, bulk_client] = create_google_clients(&options, "test", &connector, &environment).unwrap();
    assert!(Arc::ptr_eq(log_client.credentials(), bulk_client.credentials()));
}
