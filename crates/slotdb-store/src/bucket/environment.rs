//! The environment variables that configure a store's clients. One with an unusable value is refused by name.
//!
//! An error never has the value, which can be a secret.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::str::FromStr;
use std::time::Duration;

use url::Url;

use super::BucketError;
use super::success::DOCUMENT_TYPES;

/// For HTTP and for HTTPS, in the order in which `reqwest` prefers them.
const PROXY_VARIABLES: [[&str; 4]; 2] =
    [["HTTP_PROXY", "http_proxy", "ALL_PROXY", "all_proxy"], ["HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy"]];
const CERTIFICATE_VARIABLES: [&str; 2] = ["SSL_CERT_FILE", "SSL_CERT_DIR"];

#[derive(Clone, Default)]
pub(super) struct Environment(pub BTreeMap<String, OsString>);

impl Environment {
    pub fn read() -> Self {
        Self(std::env::vars_os().filter_map(|(name, value)| Some((name.into_string().ok()?, value))).collect())
    }

    /// The variables that start with `prefix` and are a `Key`, and those of `aliases`, as `object_store` selects them.
    pub fn parse_settings<Key: FromStr + AsRef<str>>(
        &self,
        prefix: &str,
        aliases: &[&str],
    ) -> Result<Vec<(Key, String)>, BucketError> {
        let variables = self.0.iter().filter(|(name, _)| name.starts_with(prefix) || aliases.contains(&name.as_str()));
        let settings =
            variables.filter_map(|(name, value)| Some((name, name.to_ascii_lowercase().parse().ok()?, value)));
        let parse_setting = |(name, key, value): (&String, Key, &OsString)| {
            let value = value.to_str().ok_or_else(|| create_error(name, "it is not UTF-8"))?;
            check_setting(key.as_ref(), value).map_err(|reason| create_error(name, reason))?;
            Ok((key, value.to_owned()))
        };
        settings.map(parse_setting).collect()
    }

    /// Adds the responsible variables to an error of `create_clients`, which knows only keys and values. It drops
    /// the variables that do not affect the error, and names those without which the rest succeeds.
    pub fn blame_variables<T>(
        &self,
        prefix: &str,
        create_clients: impl Fn(&Self) -> Result<T, BucketError>,
    ) -> Result<T, BucketError> {
        let reason = match create_clients(self) {
            Err(error @ (BucketError::Store(_) | BucketError::InvalidEndpoint)) => error,
            result => return result,
        };
        let names = self.0.keys().map(String::as_str).filter(|name| name.starts_with(prefix));
        let reduced = names.clone().fold(self.clone(), |environment, name| {
            let smaller = environment.omit_variable(name);
            let has_same_error = create_clients(&smaller).is_err_and(|error| error.to_string() == reason.to_string());
            if has_same_error { smaller } else { environment }
        });
        let is_cause =
            |name: &&str| reduced.0.contains_key(*name) && create_clients(&reduced.omit_variable(name)).is_ok();
        let causes = Vec::from_iter(names.filter(is_cause));
        Err(if causes.is_empty() { reason } else { create_error(&causes.join(" or "), reason) })
    }

    fn omit_variable(&self, name: &str) -> Self {
        let mut environment = self.clone();
        environment.0.remove(name);
        environment
    }

    pub fn has_proxy(&self) -> bool {
        PROXY_VARIABLES.as_flattened().iter().any(|name| self.0.contains_key(*name))
    }

    /// `reqwest` would ignore a proxy that it cannot parse, and connect directly.
    pub fn check_proxies(&self) -> Result<(), BucketError> {
        let find_variable = |names: [&'static str; 4]| {
            names.into_iter().find_map(|name| Some((name, self.0.get(name).filter(|value| !value.is_empty())?)))
        };
        for (name, value) in PROXY_VARIABLES.into_iter().filter_map(find_variable) {
            value.to_str().map_or(Err(EXPECTED_URL), check_proxy_url).map_err(|reason| create_error(name, reason))?;
        }
        Ok(())
    }

    /// The TLS library would skip a path that it cannot read.
    pub fn check_certificate_paths(&self) -> Result<(), BucketError> {
        for name in CERTIFICATE_VARIABLES {
            let paths = self.0.get(name).into_iter().flat_map(std::env::split_paths);
            for path in paths.filter(|path| !path.as_os_str().is_empty()) {
                std::fs::File::open(path).map_err(|error| create_error(name, format!("cannot open it: {error}")))?;
            }
        }
        Ok(())
    }
}

const EXPECTED_URL: &str = "expected a URL that starts with http:// or https://";

/// Refuses what `object_store` accepts but cannot use. `key` is the setting's canonical name.
fn check_setting(key: &str, value: &str) -> Result<(), String> {
    let has_suffix = |suffixes: &[&str]| suffixes.iter().any(|suffix| key.ends_with(suffix));
    let require = |condition: bool, reason: &str| if condition { Ok(()) } else { Err(reason.to_owned()) };
    // Templates often pass these on although they are unset.
    require(!value.is_empty() || has_suffix(&["session_token", "proxy_excludes"]), "it is empty")?;
    let is_document = has_suffix(&["service_account_key", "ca_certificate"]);
    require(is_document || !value.contains(char::is_control), "it has a line break or another control character")?;
    if has_suffix(&["_file", "service_account", "application_credentials"]) {
        std::fs::read(value).map(drop).map_err(|error| format!("cannot read the file: {error}"))
    } else if has_suffix(&["proxy_url"]) {
        Ok(check_proxy_url(value)?)
    } else if has_suffix(&["_endpoint", "_url", "_url_s3", "_url_sts", "full_uri", "authority_host"])
        && !key.contains("_use_")
    {
        require(is_http_url(value), EXPECTED_URL)
    } else if has_suffix(&["_region", "account_name"]) {
        let is_name = value.chars().all(|character| character.is_ascii_alphanumeric() || "-_.".contains(character));
        require(is_name, "expected letters, digits and hyphens")
    } else if has_suffix(&["timeout", "_interval"]) {
        // An idle timeout of 0 only turns off the reuse of connections.
        let is_usable = |time: Duration| !time.is_zero() || has_suffix(&["pool_idle_timeout"]);
        require(humantime::parse_duration(value).is_ok_and(is_usable), "expected a duration such as 5s")
    } else if has_suffix(&["max_frame_size"]) {
        require(value.parse().is_ok_and(|size: u32| (1 << 14..1 << 24).contains(&size)), "expected 16384 to 16777215")
    } else if has_suffix(&["conditional_put"]) {
        require(value.trim() != "disabled", "slotdb needs conditional PUTs")
    } else if has_suffix(&["content_type"]) {
        let is_document = DOCUMENT_TYPES.iter().any(|name| value.starts_with(name));
        require(!is_document, "slotdb takes an HTML, XML or JSON response for an error page")
    } else {
        Ok(())
    }
}

/// Without a scheme it is an HTTP proxy.
fn check_proxy_url(value: &str) -> Result<(), &'static str> {
    let url = if value.contains("://") { value.to_owned() } else { format!("http://{value}") };
    if is_http_url(&url) { Ok(()) } else { Err(EXPECTED_URL) }
}

fn is_http_url(value: &str) -> bool {
    Url::parse(value).is_ok_and(|url| matches!(url.scheme(), "http" | "https")) && !value.contains(char::is_whitespace)
}

fn create_error(name: &str, reason: impl ToString) -> BucketError {
    BucketError::InvalidVariable { name: name.to_owned(), reason: reason.to_string() }
}
