//! Filtered scans, schemas and subscriptions.

use serde_json::json;
use slotdb::Row;

use super::{Promise, Report};
use crate::history::{History, SelectionEvent};
use crate::schema::{TAG_FIELD, parse_value};

pub fn check_selections(history: &History, report: &mut Report) {
    for event in &history.selection_events {
        let (promise, is_kept) = match event {
            SelectionEvent::Scan { min_tag, tags, rows, row_count } => {
                let matches = tags.iter().filter(|(.., tag)| *tag >= Some(*min_tag));
                let expected = matches.map(|(key, version, tag)| (key, *version, json!({TAG_FIELD: tag})));
                let actual = rows.iter().map(|Row { key, version, value, .. }| (key, *version, parse_value(value)));
                (Promise::Selection, actual.eq(expected) && *row_count == rows.len() as u64)
            }
            SelectionEvent::Schema { misfit_keys, .. } => (Promise::DeclaredFields, misfit_keys.is_empty()),
            SelectionEvent::Subscription { acknowledged, stored } => (Promise::Subscription, stored >= acknowledged),
        };
        report.check_promise(promise, is_kept, || format!("{event:?}"));
    }
}
