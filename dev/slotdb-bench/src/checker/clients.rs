//! Checks on what clients were told. They do not use the log, so a wrong log scan cannot mask them.

use foldhash::HashMap;

use super::{CheckerArgs, ViolationKind, Violations};
use crate::history::{
    ACCOUNT_COUNT, History, OPENING_BALANCE, Page, ReadKind, ReadResult, StorageCondition, Write, WriteRecord,
    WriteResult,
};
use crate::workload::Hold;

pub fn check_write_record(history: &History, args: &CheckerArgs, record: &WriteRecord, violations: &mut Violations) {
    if args.require_success && !record.result.is_acknowledged() {
        violations.add(ViolationKind::FailedRequest, format_args!("{record:?}"));
    }
    for fault in &history.faults {
        let StorageCondition::Unreachable(start, end) = fault.storage else { continue };
        if record.result.is_acknowledged() && start < record.timing.started_at && record.timing.completed_at < end {
            violations.add(ViolationKind::AcknowledgedInOutage, format_args!("{record:?} lies within {fault:?}"));
        }
    }
}

/// The seats that `record` was granted without an expiry.
pub fn get_sale(record: &WriteRecord) -> Option<Hold> {
    let (Write::Hold { hold, ttl_ms: None, .. } | Write::Renew { hold, ttl_ms: None } | Write::Confirm { hold, .. }) =
        record.write
    else {
        return None;
    };
    matches!(record.result, WriteResult::Committed(_)).then_some(hold)
}

/// A sold seat is never released, so it can have only one cart.
pub fn check_sales(sales: &[Hold], violations: &mut Violations) {
    let mut carts: HashMap<(u32, u32, u32), u64> = HashMap::default();
    for hold in sales {
        for seat in hold.seats.get_numbers().map(|number| (hold.seats.event_id, hold.seats.row, number)) {
            if let Some(other) = carts.insert(seat, hold.cart_id).filter(|&other| other != hold.cart_id) {
                let description = format_args!("seat {seat:?} was sold to carts {other:x} and {:x}", hold.cart_id);
                violations.add(ViolationKind::DoubleBooking, description);
            }
        }
    }
}

pub fn check_read_records(history: &History, args: &CheckerArgs, violations: &mut Violations) {
    let expected_total = i64::from(ACCOUNT_COUNT) * OPENING_BALANCE;
    for record in &history.reads {
        let kind = match record.result {
            ReadResult::Failed if args.require_success && record.kind != ReadKind::Scraper => {
                ViolationKind::FailedRequest
            }
            ReadResult::OwnOrder { is_intact: false, .. } => ViolationKind::OwnWriteMissing,
            ReadResult::Page(Page { is_sorted: false, .. }) => ViolationKind::WrongRead,
            ReadResult::Page(Page { balance_total: Some(total), .. }) if total != expected_total => {
                ViolationKind::WrongTotal
            }
            _ => continue,
        };
        violations.add(kind, format_args!("{record:?}"));
    }
}
