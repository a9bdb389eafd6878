//! What a read's headers ask of its response: compression, and no body if the caller has it already.

use std::io::Write;

use axum::http::HeaderMap;
use axum::http::header::{ACCEPT_ENCODING, IF_NONE_MATCH};
use flate2::Compression;
use flate2::write::GzEncoder;
use slotdb::CursorPage;
use xxhash_rust::xxh3::Xxh3;

/// A smaller body fits one packet as it is.
pub const MIN_COMPRESSED_BYTES: usize = 1024;
/// Compressing a body takes about this many times as long as encoding it.
pub const COMPRESSION_COST_FACTOR: usize = 8;

/// Whether `Accept-Encoding` names gzip, with a weight other than 0.
pub fn accepts_gzip(headers: &HeaderMap) -> bool {
    iter_list_elements(headers, ACCEPT_ENCODING.as_str()).any(|element| {
        let (coding, parameter) = element.split_once(';').unwrap_or((element, ""));
        let weight = parameter.split_once('=').and_then(|(_, weight)| weight.trim().parse::<f32>().ok());
        coding.trim_end().eq_ignore_ascii_case("gzip") && weight != Some(0.0)
    })
}

pub fn compress_body(body: &[u8]) -> std::io::Result<Vec<u8>> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(body)?;
    encoder.finish()
}

/// Whether `If-None-Match` has `entity_tag`, by weak comparison, or is `*`.
pub fn has_entity_tag(headers: &HeaderMap, entity_tag: &str) -> bool {
    let opaque_tag = entity_tag.trim_start_matches("W/");
    iter_list_elements(headers, IF_NONE_MATCH.as_str())
        .any(|tag| tag == "*" || tag.trim_start_matches("W/") == opaque_tag)
}

/// A weak tag: it covers the rows and the cursor, but not the position, which advances with any write.
///
/// A cursor names its snapshot. If the tag ignored it, a caller would keep reading the later pages of an old one.
pub fn create_page_tag(CursorPage { page, cursor }: &CursorPage) -> String {
    let mut hasher = Xxh3::new();
    for row in &page.rows {
        // A key and a version identify a row.
        for number in [row.version.0, row.key.as_bytes().len() as u64] {
            hasher.update(&number.to_le_bytes());
        }
        hasher.update(row.key.as_bytes());
    }
    hasher.update(cursor.as_deref().unwrap_or_default().as_bytes());
    format!("W/\"{:032x}\"", hasher.digest128())
}

fn iter_list_elements<'a>(headers: &'a HeaderMap, name: &str) -> impl Iterator<Item = &'a str> {
    headers.get_all(name).iter().filter_map(|value| value.to_str().ok()).flat_map(|list| list.split(',')).map(str::trim)
}
