//! Opens the bucket of a mirror, which may have another provider and other credentials than its primary's.

use super::environment::Environment;
use super::options::BucketClass;
use super::store_clock::StoreClock;
use super::{Bucket, BucketError, BucketOptions, Credentials, parse_bucket_url};

/// Each precedes the name of a provider's variable, as in `SLOTDB_MIRROR_AWS_ACCESS_KEY_ID`.
pub(super) const MIRROR_VARIABLE_PREFIX: &str = "SLOTDB_MIRROR_";
pub(super) const WITNESS_VARIABLE_PREFIX: &str = "SLOTDB_WITNESS_";
const PRIMARY_VARIABLE_PREFIX: &str = "SLOTDB_PRIMARY_";
const PROVIDER_PREFIXES: [&str; 3] = ["AWS_", "GOOGLE_", "AZURE_"];
const REGION_VARIABLE: &str = "AWS_REGION";
/// A key of AWS KMS exists in one region, and S3 accepts only a key of the bucket's region.
const KMS_KEY_VARIABLE: &str = "AWS_SSE_KMS_KEY_ID";

/// How a process reaches the mirror. The log has only its URL, so that no client can direct a node's credentials to
/// another server.
///
/// The variables `SLOTDB_MIRROR_AWS_*`, `SLOTDB_MIRROR_GOOGLE_*` and `SLOTDB_MIRROR_AZURE_*` replace all settings of the
/// primary's bucket. Without any, or with only the region and the KMS key, the mirror has the primary's endpoint and credentials.
/// The variables `SLOTDB_WITNESS_*` do the same for a witness in a third bucket.
#[derive(Clone, Debug, Default)]
pub struct MirrorAccess {
    /// The base URL of a compatible server.
    pub endpoint: Option<String>,
    /// S3 only.
    pub credentials: Option<Credentials>,
    /// The same two settings for a witness in a third bucket.
    pub witness_endpoint: Option<String>,
    pub witness_credentials: Option<Credentials>,
}

/// The prefix of the variables, the endpoint and the credentials.
type RemoteAccess<'a> = (&'a str, &'a Option<String>, &'a Option<Credentials>);

impl Bucket {
    pub fn get_options(&self) -> &BucketOptions {
        &self.options
    }

    /// Opens the mirror at `url` of the bucket with the options `primary`. Sends no request.
    pub fn open_mirror(primary: &BucketOptions, url: &str, access: &MirrorAccess) -> Result<Self, BucketError> {
        Self::open_remote(primary, url, (MIRROR_VARIABLE_PREFIX, &access.endpoint, &access.credentials))
    }

    /// Opens the witness at `url` for a process whose own bucket has the options `own`. Sends no request.
    pub fn open_witness(own: &BucketOptions, url: &str, access: &MirrorAccess) -> Result<Self, BucketError> {
        Self::open_remote(own, url, (WITNESS_VARIABLE_PREFIX, &access.witness_endpoint, &access.witness_credentials))
    }

    /// Opens the primary at `url` for a promoter, whose mirror has the options `own`. Sends no request.
    pub fn open_primary(own: &BucketOptions, url: &str, endpoint: &Option<String>) -> Result<Self, BucketError> {
        Self::open_remote(own, url, (PRIMARY_VARIABLE_PREFIX, endpoint, &None))
    }

    fn open_remote(primary: &BucketOptions, url: &str, access: RemoteAccess<'_>) -> Result<Self, BucketError> {
        let (variable_prefix, ..) = access;
        // This refuses `memory`, which would end with the process.
        parse_bucket_url(url)?;
        let (options, environment) = select_settings(primary, url, access, Environment::read());
        if url.starts_with("s3:") {
            check_kms_key(variable_prefix, &environment)?;
        }
        Self::create(options, BucketClass::Regional, &StoreClock::default(), &environment).map_err(
            |error| match error {
                BucketError::InvalidVariable { name, reason }
                    if std::env::var_os(format!("{variable_prefix}{name}")).is_some() =>
                {
                    BucketError::InvalidVariable { name: format!("{variable_prefix}{name}"), reason }
                }
                error => error,
            },
        )
    }
}

/// Fails if the remote bucket would inherit the ARN of a KMS key of another region. An alias or an id may exist in both.
fn check_kms_key(variable_prefix: &str, Environment(variables): &Environment) -> Result<(), BucketError> {
    let get_value = |name: &str| variables.get(name).and_then(|value| value.to_str());
    let own_name = format!("{variable_prefix}{KMS_KEY_VARIABLE}");
    let inherited_key = get_value(KMS_KEY_VARIABLE).filter(|_| !variables.contains_key(&own_name));
    // arn:PARTITION:kms:REGION:ACCOUNT:RESOURCE
    let key_region = inherited_key.and_then(|key| key.strip_prefix("arn:")?.split(':').nth(2));
    match key_region.zip(get_value(&format!("{variable_prefix}{REGION_VARIABLE}"))) {
        Some((key_region, region)) if key_region != region => Err(BucketError::InvalidVariable {
            name: KMS_KEY_VARIABLE.to_owned(),
            reason: format!("its key is in {key_region}, so a bucket in {region} cannot use it; set {own_name}"),
        }),
        _ => Ok(()),
    }
}

pub(super) fn select_settings(
    primary: &BucketOptions,
    url: &str,
    (variable_prefix, endpoint, credentials): RemoteAccess<'_>,
    Environment(mut variables): Environment,
) -> (BucketOptions, Environment) {
    let is_of_provider = |name: &str| PROVIDER_PREFIXES.iter().any(|prefix| name.starts_with(prefix));
    let own_variables = variables.iter().filter_map(|(name, value)| {
        Some((name.strip_prefix(variable_prefix).filter(|name| is_of_provider(name))?.to_owned(), value.clone()))
    });
    let own_variables = Vec::from_iter(own_variables);
    let mut options = BucketOptions { url: url.to_owned(), ..primary.clone() };
    options.region.take_if(|_| own_variables.iter().any(|(name, _)| name != KMS_KEY_VARIABLE));
    if own_variables.iter().any(|(name, _)| name != REGION_VARIABLE && name != KMS_KEY_VARIABLE) {
        variables.retain(|name, _| !is_of_provider(name));
        (options.endpoint, options.credentials) = (None, None);
    }
    variables.extend(own_variables);
    options.endpoint = endpoint.clone().or(options.endpoint);
    options.credentials = credentials.clone().or(options.credentials);
    (options, Environment(variables))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The mirror's endpoint, whether it has explicit credentials, and its providers' variables.
    fn describe_settings(own_variables: &[(&str, &str)]) -> (Option<String>, bool, Vec<String>) {
        let primary =
            BucketOptions::new("s3://a/db").with_endpoint("http://127.0.0.1:1").with_credentials("id", "secret");
        let variables = [("AWS_REGION", "one"), ("AWS_SESSION_TOKEN", "token")].iter().chain(own_variables);
        let environment = Environment(variables.map(|(name, value)| (name.to_string(), value.into())).collect());
        let (options, Environment(variables)) =
            select_settings(&primary, "s3://b/db", (MIRROR_VARIABLE_PREFIX, &None, &None), environment);
        let variables = variables.iter().filter(|(name, _)| !name.starts_with(MIRROR_VARIABLE_PREFIX));
        (
            options.endpoint,
            options.credentials.is_some(),
            variables.map(|(name, value)| format!("{name}={}", value.display())).collect(),
        )
    }

    #[test]
    fn mirror_variables_replace_every_setting_of_the_primary() {
        let settings = describe_settings(&[("SLOTDB_MIRROR_AWS_ACCESS_KEY_ID", "other")]);
        assert_eq!(settings, (None, false, vec!["AWS_ACCESS_KEY_ID=other".to_owned()]));
    }

    #[test]
    fn mirror_region_alone_keeps_the_credentials() {
        let variables = vec!["AWS_REGION=two".to_owned(), "AWS_SESSION_TOKEN=token".to_owned()];
        let settings = describe_settings(&[("SLOTDB_MIRROR_AWS_REGION", "two")]);
        assert_eq!(settings, (Some("http://127.0.0.1:1".to_owned()), true, variables));
    }

    #[test]
    fn mirror_in_another_region_needs_its_own_kms_key_and_keeps_the_credentials() {
        const REGION: (&str, &str) = ("SLOTDB_MIRROR_AWS_REGION", "two");
        const PRIMARY_KEY: (&str, &str) = ("AWS_SSE_KMS_KEY_ID", "arn:aws:kms:one:1:key/a");
        const OWN_KEY: (&str, &str) = ("SLOTDB_MIRROR_AWS_SSE_KMS_KEY_ID", "arn:aws:kms:two:1:key/b");
        let check_variables = |variables: &[(&str, &str)]| {
            let variables = variables.iter().map(|(name, value)| (name.to_string(), value.into()));
            check_kms_key(MIRROR_VARIABLE_PREFIX, &Environment(variables.collect())).map_err(|error| error.to_string())
        };
        assert!(check_variables(&[REGION, PRIMARY_KEY]).unwrap_err().contains(OWN_KEY.0));
        assert_eq!(check_variables(&[REGION, (PRIMARY_KEY.0, "alias/tickets")]), Ok(()));
        assert_eq!(check_variables(&[REGION, PRIMARY_KEY, OWN_KEY]), Ok(()));
        let (_, has_credentials, variables) = describe_settings(&[REGION, PRIMARY_KEY, OWN_KEY]);
        assert!(has_credentials && variables.contains(&format!("{}={}", PRIMARY_KEY.0, OWN_KEY.1)), "{variables:?}");
    }
}
