//! The reads that wait until the mirror has a position.
use slotdb_format::ids::{ConnectionId, Position, RequestId};
use slotdb_format::model::{InvalidInput, MirrorStatus, QueryResult, ReadResponse};
use slotdb_format::time::Instant;
use slotdb_format::wire::{ClientResponse, Refusal, RequestError};

use crate::node::effects::Effects;
use crate::replica::Replica;

const MAX_WAITERS: usize = 65_536;

pub(crate) struct Waiter {
    pub connection_id: ConnectionId,
    pub request_id: RequestId,
    pub position: Option<Position>,
    /// The node's state must have reached it.
    pub min_position: Position,
    pub received_at: Instant,
    pub deadline: Instant,
}

#[derive(Default)]
pub(crate) struct Waiters {
    waiters: Vec<Waiter>,
    /// When all waiters were last examined, and the mirrored position then.
    last_scan: (Instant, Position),
}

impl Waiters {
    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    pub fn add_waiter(
        &mut self,
        now: Instant,
        waiter: Waiter,
        status: &MirrorStatus,
        replica: &Replica,
        effects: &mut Effects,
    ) {
        match waiter.find_result(now, status, replica) {
            Some(result) => waiter.send_result(result, effects),
            None if self.waiters.len() >= MAX_WAITERS => waiter.send_result(Err(Refusal::Overloaded.into()), effects),
            None => self.waiters.push(waiter),
        }
    }

    pub fn run_due_work(&mut self, now: Instant, status: &MirrorStatus, replica: &Replica, effects: &mut Effects) {
        let ((scanned_at, scanned_position), position) = (self.last_scan, get_mirrored_position(status));
        if position != scanned_position || now - scanned_at >= crate::reads::SCAN_INTERVAL {
            self.last_scan = (now, position);
            for waiter in std::mem::take(&mut self.waiters) {
                self.add_waiter(now, waiter, status, replica, effects);
            }
        }
    }

    pub fn refuse_all(&mut self, refusal: &Refusal, effects: &mut Effects) {
        self.waiters.drain(..).for_each(|waiter| waiter.send_result(Err(refusal.clone().into()), effects));
    }
}

fn get_mirrored_position(status: &MirrorStatus) -> Position {
    match status {
        MirrorStatus::Absent => Position(0),
        MirrorStatus::Primary(primary) => primary.mirrored_position,
        MirrorStatus::Mirror { position, .. } => *position,
    }
}

impl Waiter {
    /// `None` while it must wait.
    fn find_result(
        &self,
        now: Instant,
        status: &MirrorStatus,
        replica: &Replica,
    ) -> Option<Result<ReadResponse, RequestError>> {
        let (head, gaps) = (replica.get_cursor().head, replica.state.get_catalog().get_position_gaps());
        // Only a current state shows that no mirror has been added.
        let is_known = head.position >= self.min_position
            && (*status != MirrorStatus::Absent
                || replica.get_staleness(now).is_some_and(|age| age <= now - self.received_at));
        let cause = match self.position {
            Some(position) if let Some(gap) = gaps.iter().find(|gap| gap.start < position && position < gap.end) => {
                let message = format!(
                    "position {position} is lost: this database continues another from position {}, by a promotion or a restore",
                    gap.start
                );
                return Some(Err(InvalidInput(message).into()));
            }
            _ if !is_known => "it cannot confirm that its state is current",
            Some(_) if *status == MirrorStatus::Absent => {
                return Some(Err(
                    InvalidInput::new("the database has no mirror; `slotdb mirror add` creates one").into()
                ));
            }
            Some(position) if position > get_mirrored_position(status) => match status {
                MirrorStatus::Primary(primary) if let Some(error) = &primary.error => error,
                _ => "the mirror has not reached the position",
            },
            _ => {
                // The client would wait for this position on the next primary.
                let position =
                    if status.is_released(head.position) { head.position } else { get_mirrored_position(status) };
                return Some(Ok(ReadResponse {
                    position,
                    time: head.time,
                    result: QueryResult::Mirror(status.clone()),
                }));
            }
        };
        (now >= self.deadline).then(|| Err(Refusal::Unavailable(cause.to_owned()).into()))
    }

    fn send_result(&self, result: Result<ReadResponse, RequestError>, effects: &mut Effects) {
        effects.respond(self.connection_id, ClientResponse::Read { request_id: self.request_id, result });
    }
}
