//! Stored inserts beside changes of their table's schema, and checks of their unfolded rows.

use super::{Promise, Report};
use crate::history::{CheckOutcome, DraftEvent, History};

pub fn check_drafts(history: &History, report: &mut Report) {
    let get_change = |event: &DraftEvent| match *event {
        DraftEvent::SchemaChange { start_us, position } => Some((start_us, position)),
        _ => None,
    };
    let changes: Vec<_> = history.draft_events.iter().filter_map(get_change).collect();
    for event in &history.draft_events {
        match *event {
            // An insert that precedes every later creation of the table's name is in no later table.
            DraftEvent::StoredInsert { end_us, position, is_committed } => {
                let earlier = changes.iter().find(|change| change.0 > end_us && change.1 < position);
                let describe = || format!("{event:?}; the (start_us, position) of a change before it is {earlier:?}");
                report.check_promise(Promise::SchemaOrder, is_committed && earlier.is_none(), describe);
            }
            // The check is invalid while its table is dropped.
            DraftEvent::StaleCheck { first: CheckOutcome::Invalid, .. } | DraftEvent::SchemaChange { .. } => {}
            DraftEvent::StaleCheck { first, retry } => {
                let is_kept = first != CheckOutcome::Committed && retry.is_none_or(|retry| retry == first);
                report.check_promise(Promise::UnfoldedCheck, is_kept, || format!("{event:?}"));
            }
        }
    }
}
