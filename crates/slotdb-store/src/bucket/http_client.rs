//! The `reqwest` client, built here because `object_store` builds one that follows redirects.
//!
//! After status 303 such a client repeats a PUT as a GET of the new location, and returns that response as the PUT's.

use std::error::Error;
use std::net::IpAddr;
use std::num::ParseIntError;

use object_store::{ClientConfigKey, ClientOptions};
use rand::seq::SliceRandom;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::{Certificate, Client, ClientBuilder, NoProxy, Proxy, redirect};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};

use super::http_errors::format_causes;

type SettingError = Box<dyn Error + Send + Sync>;

/// Applies each setting that `object_store` reads from the environment, except the timeout of a whole request.
pub(super) fn create_http_client(options: &ClientOptions, uses_proxy: bool) -> object_store::Result<Client> {
    let create_client = || {
        let builder = configure_builder(&Settings(options))?;
        Ok::<_, SettingError>(if uses_proxy { builder } else { builder.no_proxy() }.build()?)
    };
    create_client()
        .map_err(|error| object_store::Error::Generic { store: "HTTP client", source: format_causes(&*error).into() })
}

/// `host` is that of a URL.
pub(super) fn is_loopback_host(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    address.is_ok_and(|address| address.to_canonical().is_loopback()) || host.eq_ignore_ascii_case("localhost")
}

/// With the spellings that `object_store` accepts.
pub(super) fn parse_flag(text: &str) -> Result<bool, &'static str> {
    match text.to_ascii_lowercase().as_str() {
        "true" | "1" | "yes" | "y" | "on" => Ok(true),
        "false" | "0" | "no" | "n" | "off" => Ok(false),
        _ => Err("expected true or false"),
    }
}

fn configure_builder(settings: &Settings<'_>) -> Result<ClientBuilder, SettingError> {
    use ClientConfigKey as Key;
    let user_agent = settings.0.get_config_value(&Key::UserAgent);
    // Compression would change Content-Length, which is the size of the object.
    let mut builder = (Client::builder().no_gzip().no_brotli().no_zstd().no_deflate())
        .redirect(if is_planted(PlantedBug::FollowRedirects) { Default::default() } else { redirect::Policy::none() })
        .user_agent(user_agent.as_deref().unwrap_or(concat!("slotdb/", env!("CARGO_PKG_VERSION"))))
        .https_only(!settings.parse_flag(Key::AllowHttp)?)
        .tls_danger_accept_invalid_certs(settings.parse_flag(Key::AllowInvalidCertificates)?)
        .http2_keep_alive_interval(settings.parse_value(Key::Http2KeepAliveInterval, humantime::parse_duration)?)
        .http2_keep_alive_while_idle(settings.parse_flag(Key::Http2KeepAliveWhileIdle)?)
        .http2_max_frame_size(settings.parse_value(Key::Http2MaxFrameSize, str::parse::<u32>)?);

    let mut certificates = Vec::new();
    if let Some(proxy) = settings.parse_value(Key::ProxyUrl, |url| Proxy::all(url))? {
        let excludes = settings.0.get_config_value(&Key::ProxyExcludes);
        builder = builder.proxy(proxy.no_proxy(excludes.and_then(|hosts| NoProxy::from_string(&hosts))));
        certificates
            .extend(settings.parse_value(Key::ProxyCaCertificate, |pem| Certificate::from_pem(pem.as_bytes()))?);
    }
    builder = match settings.parse_flag(Key::NoSystemCertificates)? {
        true => builder.tls_certs_only(certificates),
        false => builder.tls_certs_merge(certificates),
    };

    let timeouts: [(_, fn(_, _) -> _); 4] = [
        (Key::ConnectTimeout, ClientBuilder::connect_timeout),
        (Key::ReadTimeout, ClientBuilder::read_timeout),
        (Key::PoolIdleTimeout, ClientBuilder::pool_idle_timeout),
        (Key::Http2KeepAliveTimeout, ClientBuilder::http2_keep_alive_timeout),
    ];
    for (key, set_timeout) in timeouts {
        if let Some(timeout) = settings.parse_value(key, humantime::parse_duration)? {
            builder = set_timeout(builder, timeout);
        }
    }
    if let Some(count) = settings.parse_value::<_, ParseIntError>(Key::PoolMaxIdlePerHost, str::parse)? {
        builder = builder.pool_max_idle_per_host(count);
    }
    if settings.parse_flag(Key::Http1Only)? {
        builder = builder.http1_only();
    }
    if settings.parse_flag(Key::Http2Only)? {
        builder = builder.http2_prior_knowledge();
    }
    if settings.parse_flag(Key::RandomizeAddresses)? {
        builder = builder.dns_resolver(ShufflingResolver);
    }
    Ok(builder)
}

struct Settings<'a>(&'a ClientOptions);

impl Settings<'_> {
    /// The error omits the value, since a proxy's URL can hold a password.
    fn parse_value<T, E: std::fmt::Display>(
        &self,
        key: ClientConfigKey,
        parse_text: impl Fn(&str) -> Result<T, E>,
    ) -> Result<Option<T>, SettingError> {
        let result = self.0.get_config_value(&key).map(|text| parse_text(&text)).transpose();
        result.map_err(|error| format!("the setting {} is invalid: {error}", key.as_ref()).into())
    }

    fn parse_flag(&self, key: ClientConfigKey) -> Result<bool, SettingError> {
        Ok(self.parse_value(key, parse_flag)?.unwrap_or(false))
    }
}

/// Spreads the connections over all addresses of the store.
struct ShufflingResolver;

impl Resolve for ShufflingResolver {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            let mut addresses = Vec::from_iter(tokio::net::lookup_host((name.as_str(), 0)).await?);
            addresses.shuffle(&mut rand::rng());
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}
