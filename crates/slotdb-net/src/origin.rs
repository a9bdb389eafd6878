//! The `Origin` and `Host` checks of an HTTP server without authentication: a node on loopback, or the emulator.
//!
//! Any page in a local browser can reach such a server, so it refuses the requests that a browser sends for a page.

use std::net::IpAddr;

use http::HeaderMap;
use http::header::{HOST, ORIGIN};
use http::uri::Authority;

/// Returns the reason for a refusal. `Host` is checked only if `listen_ip` is a loopback address,
/// because the names of any other address are unknown.
pub fn check_request_origin(headers: &HeaderMap, listen_ip: IpAddr) -> Result<(), &'static str> {
    // The server has no pages, so every origin is another site. `none` is an address that the user typed.
    if headers.contains_key(ORIGIN) || headers.get("sec-fetch-site").is_some_and(|site| site != "none") {
        return Err("a server without tokens refuses requests from web pages");
    }
    // After DNS rebinding a page's GET has no Origin, but its Host is still the page's name.
    let mut authorities = headers.get_all(HOST).iter().map(|value| Authority::try_from(value.as_bytes()));
    if listen_ip.to_canonical().is_loopback()
        && !authorities.all(|authority| authority.is_ok_and(|authority| is_loopback_host(authority.host())))
    {
        return Err("a server without tokens requires localhost or a loopback address as Host");
    }
    Ok(())
}

fn is_loopback_host(host: &str) -> bool {
    host.eq_ignore_ascii_case("localhost")
        || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok_and(|ip| ip.to_canonical().is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn host_is_checked_only_on_loopback_and_origin_always() {
        let is_accepted = |name, value: &str, listen_ip: &str| {
            let headers = HeaderMap::from_iter([(name, value.parse().unwrap())]);
            check_request_origin(&headers, listen_ip.parse().unwrap()).is_ok()
        };
        assert!(is_accepted(HOST, "[::1]:9000", "::1") && is_accepted(HOST, "node0:9000", "0.0.0.0"));
        assert!(!is_accepted(HOST, "node0:9000", "127.0.0.1"));
        assert!(!is_accepted(ORIGIN, "null", "0.0.0.0"));
    }
}
