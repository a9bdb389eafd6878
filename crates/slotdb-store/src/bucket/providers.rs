//! Builds the `object_store` clients for a bucket URL.
//!
//! A plain `http://` endpoint is a local or test server, so it never gets credentials from an
//! instance metadata service: without explicit credentials its requests are unsigned.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AwsCredentialProvider, Checksum};
use object_store::azure::{AzureConfigKey, MicrosoftAzure, MicrosoftAzureBuilder};
use object_store::gcp::{GoogleCloudStorage, GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::list::PaginatedListStore;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, RetryConfig};
use url::Url;

use super::credentials::refresh_in_background;
use super::direct_store::DirectStore;
use super::environment::Environment;
use super::federation::read_federation_file;
use super::http_client::{is_loopback_host, parse_flag};
use super::options::BucketClass;
use super::page_source::PageSource;
use super::session::{SessionConnector, create_bucket_endpoint, parse_zone_id};
use super::transport::{Connector, Server};
use super::{BucketError, BucketOptions};

/// Loading the system's root certificates takes tens of milliseconds, and plain HTTP needs none.
const PLAIN_HTTP_SETTINGS: [ClientConfigKey; 2] = [ClientConfigKey::AllowHttp, ClientConfigKey::NoSystemCertificates];

/// As in `object_store`.
const DEFAULT_REGION: &str = "us-east-1";

/// Neither store retries. Both share one cache of the credentials of a third client, which sends no request to the store.
pub(super) struct Stores {
    pub log_store: Arc<dyn ObjectStore>,
    /// For large transfers.
    pub bulk_store: Arc<dyn ObjectStore>,
    pub direct_stores: Option<[DirectStore; 2]>,
}

impl Stores {
    fn new<T: ObjectStore + PaginatedListStore>(clients: [T; 2], prefix: &Path) -> Self {
        let stores = clients.map(Arc::new).map(|client| DirectStore {
            store: Arc::new(PrefixStore::new(client.clone() as Arc<dyn ObjectStore>, prefix.clone())),
            page_source: Arc::new(PageSource { store: client, prefix: prefix.clone() }),
        });
        Self { log_store: stores[0].store.clone(), bulk_store: stores[1].store.clone(), direct_stores: Some(stores) }
    }
}

pub(super) fn create_stores(
    options: &BucketOptions,
    class: BucketClass,
    connector: &Connector,
    environment: &Environment,
) -> Result<Stores, BucketError> {
    if options.url == "memory" {
        let store = Arc::new(InMemory::new());
        return Ok(Stores { log_store: store.clone(), bulk_store: store, direct_stores: None });
    }
    let BucketUrl { scheme, bucket_name, prefix } = parse_bucket_url(&options.url)?;
    connector.sends_md5.store(scheme != "s3", Ordering::Relaxed);
    match scheme.as_str() {
        "s3" => environment.blame_variables("AWS_", |environment| {
            Ok(Stores::new(create_s3_clients(options, class, &bucket_name, connector, environment)?, &prefix))
        }),
        "gs" => environment.blame_variables("GOOGLE_", |environment| {
            Ok(Stores::new(create_google_clients(options, &bucket_name, connector, environment)?, &prefix))
        }),
        _ => environment.blame_variables("AZURE_", |environment| {
            Ok(Stores::new(create_azure_clients(options, &bucket_name, connector, environment)?, &prefix))
        }),
    }
}

pub struct BucketUrl {
    /// `s3`, `gs` or `az`.
    pub scheme: String,
    pub bucket_name: String,
    pub prefix: Path,
}

pub fn parse_bucket_url(url: &str) -> Result<BucketUrl, BucketError> {
    let url = Url::parse(url).map_err(|error| BucketError::InvalidUrl(error.to_string()))?;
    let scheme @ ("s3" | "gs" | "az") = url.scheme() else {
        return Err(BucketError::InvalidUrl(format!("the scheme {:?} is not supported", url.scheme())));
    };
    let bucket_name = url.host_str().filter(|_| is_plain_url(&url) && url.port().is_none()).ok_or_else(|| {
        BucketError::InvalidUrl("it needs a bucket name and cannot have credentials, a port or a query".to_owned())
    })?;
    let prefix = Path::from_url_path(url.path()).map_err(|error| BucketError::InvalidUrl(error.to_string()))?;
    Ok(BucketUrl { scheme: scheme.to_owned(), bucket_name: bucket_name.to_owned(), prefix })
}

fn disable_retries() -> RetryConfig {
    RetryConfig { max_retries: 0, ..RetryConfig::default() }
}

fn create_s3_clients(
    options: &BucketOptions,
    class: BucketClass,
    bucket_name: &str,
    connector: &Connector,
    environment: &Environment,
) -> Result<[AmazonS3; 2], BucketError> {
    let settings = environment.parse_settings("AWS_", &[])?;
    // The signed hash is the checksum of a PUT. Not every store knows the checksum headers.
    let mut builder = settings
        .into_iter()
        .fold(AmazonS3Builder::new(), |builder, (key, value)| builder.with_config(key, value))
        .with_bucket_name(bucket_name)
        .with_unsigned_payload(false)
        .with_retry(disable_retries())
        .with_http_connector(connector.clone());
    if let Some(endpoint) = &options.endpoint {
        builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
    }
    if let Some(region) = &options.region {
        builder = builder.with_region(region);
    }
    if let Some(credentials) = &options.credentials {
        let credential = object_store::aws::AwsCredential {
            key_id: credentials.access_key_id.clone(),
            secret_key: credentials.secret_access_key.clone(),
            token: None,
        };
        builder = builder.with_credentials(Arc::new(object_store::StaticCredentialProvider::new(credential)));
    }
    let endpoint_keys = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
    let endpoint = endpoint_keys.iter().find_map(|key| builder.get_config_value(key));
    if endpoint.is_some() || class == BucketClass::Zonal {
        // The library would send CreateSession to the AWS host whatever the endpoint is.
        builder = builder.with_s3_express(false);
    }
    if check_endpoint(endpoint.clone(), environment)? == Scheme::Http {
        for key in PLAIN_HTTP_SETTINGS {
            builder = builder.with_config(AmazonS3ConfigKey::Client(key), "true");
        }
        if options.credentials.is_none() && builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_none() {
            builder = builder.with_access_key_id("anonymous").with_secret_access_key("none").with_skip_signature(true);
        }
    }
    let credentials = builder.clone().build()?.credentials().clone();
    let cached_credentials = refresh_in_background(&credentials);
    let connector = connector.with_server(Server::S3(cached_credentials.clone()));
    builder = builder.with_credentials(cached_credentials).with_http_connector(connector.clone());
    if class == BucketClass::Zonal {
        builder = configure_zonal_bucket(builder, bucket_name, endpoint, connector, &credentials)?;
    }
    if builder.get_config_value(&AmazonS3ConfigKey::SkipSignature).is_some_and(|value| parse_flag(&value) == Ok(true))
        && builder.get_config_value(&AmazonS3ConfigKey::Checksum).is_none()
    {
        builder = builder.with_checksum_algorithm(Checksum::SHA256);
    }
    let log_builder = builder.clone().with_disable_bulk_delete(true);
    Ok([log_builder.build()?, builder.build()?])
}

/// A directory bucket gets its zonal endpoint, and requests that are signed with a session.
fn configure_zonal_bucket(
    builder: AmazonS3Builder,
    bucket_name: &str,
    endpoint: Option<String>,
    connector: Connector,
    credentials: &AwsCredentialProvider,
) -> Result<AmazonS3Builder, BucketError> {
    let host_style = builder.get_config_value(&AmazonS3ConfigKey::VirtualHostedStyleRequest);
    if endpoint.is_some() && host_style.is_some_and(|value| parse_flag(&value) == Ok(true)) {
        let message = "with AWS_VIRTUAL_HOSTED_STYLE_REQUEST the endpoint names one bucket, so it cannot reach them";
        return Err(BucketError::InvalidZonalBuckets(message.to_owned()));
    }
    let Some(zone_id) = parse_zone_id(bucket_name) else { return Ok(builder) };
    let region = builder.get_config_value(&AmazonS3ConfigKey::Region).unwrap_or_else(|| DEFAULT_REGION.to_owned());
    let bucket_endpoint = create_bucket_endpoint(endpoint.as_deref(), bucket_name, zone_id, &region);
    let connector = SessionConnector::new(connector, &bucket_endpoint, region, credentials);
    Ok(builder
        .with_config(AmazonS3ConfigKey::S3Endpoint, bucket_endpoint)
        .with_virtual_hosted_style_request(true)
        .with_skip_signature(true)
        .with_http_connector(connector))
}

fn create_google_clients(
    options: &BucketOptions,
    bucket_name: &str,
    connector: &Connector,
    environment: &Environment,
) -> Result<[GoogleCloudStorage; 2], BucketError> {
    let mut settings = environment.parse_settings("GOOGLE_", &["SERVICE_ACCOUNT"])?;
    // The alias sorts last, and has the lowest precedence.
    settings.reverse();
    let mut builder = settings
        .into_iter()
        .fold(GoogleCloudStorageBuilder::new(), |builder, (key, value)| builder.with_config(key, value))
        .with_bucket_name(bucket_name)
        .with_retry(disable_retries())
        .with_http_connector(connector.clone());
    if let Some(endpoint) = &options.endpoint {
        builder = builder.with_base_url(endpoint);
    }
    let credential_keys = [GoogleConfigKey::ServiceAccount, GoogleConfigKey::ServiceAccountKey];
    let has_service_account = credential_keys.iter().any(|key| builder.get_config_value(key).is_some());
    if check_endpoint(builder.get_config_value(&GoogleConfigKey::BaseUrl), environment)? == Scheme::Http {
        builder = builder.with_config(GoogleConfigKey::Client(ClientConfigKey::AllowHttp), "true");
        if !has_service_account {
            builder = builder.with_bearer_token("none").with_skip_signature(true);
        }
    } else if !has_service_account
        && let Some(path) = builder.get_config_value(&GoogleConfigKey::ApplicationCredentials)
        && let Some(credentials) = read_federation_file(&path, connector.stall_timeout)
    {
        builder = builder.with_credentials(credentials);
    }
    let credentials = refresh_in_background(builder.clone().build()?.credentials());
    let builder = builder.with_credentials(credentials).with_http_connector(connector.with_server(Server::Google));
    Ok([builder.clone().with_disable_bulk_delete(true).build()?, builder.build()?])
}

fn create_azure_clients(
    options: &BucketOptions,
    container_name: &str,
    connector: &Connector,
    environment: &Environment,
) -> Result<[MicrosoftAzure; 2], BucketError> {
    let settings = environment.parse_settings("AZURE_", &["IDENTITY_ENDPOINT"])?;
    let mut builder = settings
        .into_iter()
        .fold(MicrosoftAzureBuilder::new(), |builder, (key, value)| builder.with_config(key, value))
        .with_container_name(container_name)
        .with_retry(disable_retries())
        .with_http_connector(connector.clone());
    if let Some(endpoint) = &options.endpoint {
        builder = builder.with_endpoint(endpoint.clone());
    }
    if check_endpoint(builder.get_config_value(&AzureConfigKey::Endpoint), environment)? == Scheme::Http {
        builder = builder.with_allow_http(true);
        let credential_keys = [AzureConfigKey::AccessKey, AzureConfigKey::SasKey, AzureConfigKey::Token];
        if credential_keys.iter().all(|key| builder.get_config_value(key).is_none()) {
            builder = builder.with_bearer_token_authorization("none").with_skip_signature(true);
        }
    }
    let credentials = refresh_in_background(builder.clone().build()?.credentials());
    let connector = connector.with_server(Server::Azure(credentials.clone()));
    let builder = builder.with_credentials(credentials).with_http_connector(connector);
    Ok([builder.clone().build()?, builder.build()?])
}

#[derive(PartialEq)]
enum Scheme {
    Http,
    Https,
}

/// Also checks the variables that apply to the connections to `endpoint`, which is the provider's own if `None`.
fn check_endpoint(endpoint: Option<String>, environment: &Environment) -> Result<Scheme, BucketError> {
    let url = endpoint.as_deref().map(parse_endpoint).transpose()?;
    if !url.as_ref().and_then(Url::host_str).is_some_and(is_loopback_host) {
        environment.check_proxies()?;
    }
    match url.is_some_and(|url| url.scheme() == "http") {
        true => Ok(Scheme::Http),
        false => environment.check_certificate_paths().map(|()| Scheme::Https),
    }
}

pub fn parse_endpoint(endpoint: &str) -> Result<Url, BucketError> {
    let url = Url::parse(endpoint).ok().filter(|url| is_plain_url(url) && matches!(url.scheme(), "http" | "https"));
    url.ok_or(BucketError::InvalidEndpoint)
}

/// Whether `url` has only a scheme, an authority without credentials, and a path.
fn is_plain_url(url: &Url) -> bool {
    url.username().is_empty() && url.password().is_none() && url.query().is_none() && url.fragment().is_none()
}

#[cfg(test)]
mod tests;
