//! A buyer whose requests are sent by another program, so that other clients can be timed and checked.
//!
//! This process is idle during the load. The program and it exchange one JSON value on each line:
//!
//! 1. The program reads `{addresses, token, ca_certificate_pem, tls_server_name, route, timeout_ms,
//!    report_offset_us, writes}`, connects and prints `ready`. The TLS settings may be null.
//!    A write is `[offset_us, table, key, value]`: an order has a base64 key and value, and a
//!    hold has a list of keys to create with one JSON value.
//! 2. It reads the start of the load in Unix microseconds, and starts each write at its offset.
//! 3. No earlier than `report_offset_us`, it prints `results ` and, for each write,
//!    `[started_at, completed_at, intent_id, outcome, position]`.

use std::time::Duration;

use anyhow::{bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::json;
use slotdb_format::ids::Position;
use slotdb_testkit::ChildProcess;

use super::{OBSERVER_GRACE_PERIOD, RouteName, Target, WorkerConfig, read_message};
use crate::history::{
    ClientInfo, Event, Schedule, Table, TableNames, Timing, UnixMicros, Write, WriteRecord, WriteResult,
    write_history_file,
};
use crate::workload::{Action, Workload};

const READY_TIMEOUT: Duration = Duration::from_secs(120);

type ReportedResult = (UnixMicros, UnixMicros, Option<String>, String, Position);

pub async fn run_external_buyer(command_line: &str, config: &WorkerConfig) -> anyhow::Result<()> {
    let (args, tables) = (&config.load, TableNames::new(&config.load.table_prefix));
    let Target::Nodes { addresses, token, ca_certificate_pem, tls_server_name, .. } = &config.target else {
        bail!("--worker-command cannot embed a node")
    };
    let duration = Duration::from_secs(u64::from(args.warmup) + u64::from(args.duration));
    let writes: Vec<(Duration, Write)> = Workload::new(&args.workload, config.index, config.role_count)
        .take_while(|request| request.scheduled_at < duration)
        .filter_map(|request| match request.action {
            Action::Order(order) => Some((request.scheduled_at, Write::Order(order))),
            Action::Hold(hold) => Some((request.scheduled_at, args.create_hold(hold, None))),
            Action::Read(_) | Action::ReadOrder { .. } => None,
        })
        .collect();
    let plan = json!({
        "addresses": addresses,
        "token": token,
        "ca_certificate_pem": ca_certificate_pem.as_deref().map(String::from_utf8_lossy),
        "tls_server_name": tls_server_name,
        "route": format!("{:?}", args.route).to_lowercase(),
        "timeout_ms": args.request_timeout_ms,
        "report_offset_us": (duration + OBSERVER_GRACE_PERIOD).as_micros() as u64,
        "writes": writes.iter().map(|(offset, write)| describe_write(*offset, write, &tables)).collect::<Vec<_>>(),
    });

    let mut command = std::process::Command::new("sh");
    command.args(["-c", &format!("exec {command_line}")]);
    let mut program = ChildProcess::spawn(format!("{command_line:?}"), command)?;
    program.send_message(&plan).await?;
    program.wait_for_line("ready", READY_TIMEOUT).await?;
    println!("ready");
    let schedule: Schedule = read_message()?;
    program.send_message(&schedule.load_start).await?;
    // The fleet has the timeout for the whole run.
    let results: Vec<ReportedResult> = serde_json::from_str(&program.wait_for_line("results ", Duration::MAX).await?)?;
    ensure!(results.len() == writes.len(), "{command_line:?} reported {} of {} writes", results.len(), writes.len());
    ensure!(
        args.route == RouteName::Direct || results.iter().all(|(.., outcome, _)| outcome != "stored"),
        "{command_line:?} is not on route direct, but an insert got no verdict"
    );

    let info = ClientInfo { schedule: Some(schedule), ..args.create_client_info() };
    let events = writes
        .into_iter()
        .zip(results)
        .map(|((offset, write), result)| create_record(write, schedule.load_start + offset, result).map(Event::Write));
    let events = events.collect::<anyhow::Result<_>>()?;
    write_history_file(&config.history_directory, &format!("buyer-{}", config.index), info, events)?;
    println!("done");
    Ok(std::io::copy(&mut std::io::stdin(), &mut std::io::sink()).map(drop)?)
}

fn describe_write(offset: Duration, write: &Write, tables: &TableNames) -> serde_json::Value {
    let offset_us = offset.as_micros() as u64;
    match write {
        Write::Order(order) => {
            let (key, body) = (order.id.to_be_bytes(), order.generate_body());
            json!([
                offset_us,
                tables.get_name(Table::Orders),
                BASE64_STANDARD.encode(key),
                BASE64_STANDARD.encode(body)
            ])
        }
        Write::Hold { hold, .. } => {
            let keys: Vec<_> =
                hold.seats.get_numbers().map(|seat| [hold.seats.event_id, hold.seats.row, seat]).collect();
            json!([offset_us, tables.get_name(Table::Seats), keys, {"cart": format!("{:x}", hold.cart_id)}])
        }
        _ => unreachable!("the plan has only orders and holds"),
    }
}

fn create_record(write: Write, scheduled_at: UnixMicros, reported: ReportedResult) -> anyhow::Result<WriteRecord> {
    let (started_at, completed_at, intent_id, outcome, position) = reported;
    let result = match outcome.as_str() {
        "stored" => WriteResult::Stored,
        "committed" => WriteResult::Committed(position),
        "rejected" => WriteResult::Rejected(position),
        "refused" | "aborted" => WriteResult::Refused,
        "unknown" => WriteResult::Unknown,
        _ => bail!("{write:?} has the unexpected outcome {outcome:?}"),
    };
    let (timing, intent_id) = (
        Timing { scheduled_at, started_at, completed_at },
        intent_id.map(|text| text.parse::<slotdb::WriteId>()).transpose()?.map(|id| id.intent_id),
    );
    Ok(WriteRecord { client_index: 0, timing, seen_position: Position(0), write, intent_id, result })
}
