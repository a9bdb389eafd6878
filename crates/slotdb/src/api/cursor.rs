//! Scans that continue in another request, process or client.
//!
//! A cursor is the remaining range and the snapshot's position as text, so nodes keep nothing for it. It is neither
//! signed nor secret, and so is accepted only within the range of the scan that it is given to.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use slotdb_format::codec::{append_value, decode_value};
use slotdb_format::limits::MAX_PAGE_ROWS;
use slotdb_format::model::Query;

use super::scan::DEFAULT_PAGE_ROWS;
use super::{Database, Page, Scan, create_mismatch_error};
use crate::{Check, Consistency, InvalidInput, KeyRange, Position, Result};

/// No range token contains a dot.
const REVERSE_PREFIX: &str = "r.";

/// A result of [`Database::scan_page`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CursorPage {
    /// It can be short or empty before the end of the range.
    pub page: Page,
    /// URL-safe text that continues the scan in any client; `None` on the last page.
    pub cursor: Option<String>,
}

impl Database {
    /// The snapshot of a `cursor` replaces this handle's consistency.
    async fn read_cursor_page(&self, mut scan: Scan, cursor: Option<&str>) -> Result<CursorPage> {
        let limit = if scan.limit == usize::MAX { DEFAULT_PAGE_ROWS } else { scan.limit };
        if !(1..=MAX_PAGE_ROWS).contains(&limit) {
            return Err(InvalidInput(format!("limit is {limit}, but must be from 1 to {MAX_PAGE_ROWS}")).into());
        }
        // Without a limit, a strong read is current for the whole range, which the later pages need.
        scan = scan.limit(usize::MAX).page_rows(limit);
        let at_position =
            |position| Self { merges_unfolded: false, ..self.with_consistency(Consistency::AtPosition(position)) };
        let mut database = self.clone();
        if let Some(cursor) = cursor {
            let position;
            (scan.range, position) = decode_cursor(cursor, &scan)?;
            database = at_position(position);
        }
        loop {
            let mut pages = database.scan_pages(scan.clone());
            let page = pages.next_page().await?.ok_or_else(create_mismatch_error)?;
            let remaining = pages.get_remaining_range().filter(|range| !range.is_empty());
            if remaining.is_none() || !pages.has_unfolded_rows() {
                let cursor = remaining.map(|range| encode_cursor(&scan, range.clone(), page.position));
                return Ok(CursorPage { page, cursor });
            }
            // The later pages would lack this client's unfolded inserts.
            database = at_position(self.wait_until_folded().await?.max(page.position));
        }
    }

    /// Reads one page of at most the scan's `limit` rows, by default 1,000. With the `cursor` of an earlier page
    /// of the same scan, it reads the next one from that page's snapshot. That is invalid if this handle reads as of
    /// another position or time.
    pub async fn scan_page(&self, scan: Scan, cursor: Option<&str>) -> Result<CursorPage> {
        if let Some(cursor) = cursor {
            let (_, cursor_position) = decode_cursor(cursor, &scan)?;
            let position = match self.consistency {
                Consistency::AtPosition(position) => position,
                // A read of any row would need a replay, which can evict the one that the cursor's page needs.
                Consistency::AtTime(_) => self.query(Query::Get { keys: Vec::new() }).await?.position,
                _ => cursor_position,
            };
            if position != cursor_position {
                let message =
                    format!("the cursor is at position {cursor_position}, but the requested snapshot is at {position}");
                return Err(InvalidInput(message).into());
            }
        }
        self.read_cursor_page(scan, cursor).await
    }
}

fn encode_cursor(scan: &Scan, range: KeyRange, position: Position) -> String {
    let check = Check::RangeUnchanged { table: scan.table.clone(), index: scan.index.clone(), range, position };
    format!("{}{}", if scan.is_reverse { REVERSE_PREFIX } else { "" }, encode_range_token(&check))
}

fn decode_cursor(cursor: &str, scan: &Scan) -> Result<(KeyRange, Position), InvalidInput> {
    let reverse_token = cursor.strip_prefix(REVERSE_PREFIX);
    let difference = match decode_range_token(reverse_token.unwrap_or(cursor)) {
        Ok(Check::RangeUnchanged { table, index, range, position }) => {
            if table != scan.table || index != scan.index {
                "is from a scan of another table or index"
            } else if reverse_token.is_some() != scan.is_reverse {
                "is not from a scan with this value of reverse"
            } else if range.start < scan.range.start || range.end > scan.range.end {
                "is outside the range of this scan's prefix, start and end"
            } else {
                return Ok((range, position));
            }
        }
        _ => "is not one that a scan returned",
    };
    Err(InvalidInput(format!("the cursor {difference}")))
}

/// URL-safe text for a [`Check::RangeUnchanged`], whose bounds need not be valid keys.
pub fn encode_range_token(check: &Check) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(append_value(check, Vec::new()))
}

pub fn decode_range_token(token: &str) -> Result<Check, InvalidInput> {
    let check = BASE64_URL_SAFE_NO_PAD.decode(token).ok().and_then(|bytes| decode_value(&bytes).ok());
    check
        .filter(|check| matches!(check, Check::RangeUnchanged { .. }))
        .ok_or_else(|| InvalidInput::new("the text is not a token that a scan returned"))
}
