//! The leader's part in the acknowledgement of a direct insert.
//!
//! It confirms an insert once it has sequenced it as a new row, and has been proven current since the insert's object
//! landed. So whatever it sequences later follows the insert, and every successor's search finds the object.
//!
//! A successor cannot tell which inserts were confirmed, so their names must put those first. Reservations belong to a
//! term, and these rules make the order of the names, latest term first, a safe one:
//! - A term reserves each key at most once.
//! - A term starts only when every insert that an earlier term may have confirmed is committed.
//! - Within a term, names ascend in the order of the reservations.
//!
//! A name also has the log time of its reservation, at which a successor logs the object's inserts.
//!
//! No reservation expires or delays another write. See `journal/direct-insert-reservations.md`.

use std::collections::VecDeque;

use slotdb_format::collections::{HashMap, HashSet};
use slotdb_format::ids::{IntentId, Position, SlotNumber};
use slotdb_format::limits::MAX_FOLD_AGE;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::InboxName;
use slotdb_format::time::{Instant, Timestamp};

use super::path_record::PathRecord;
use crate::PeerLink;
use crate::node::effects::Effects;
use crate::wire::{PeerMessage, ReservationReply};

/// A term ends at either limit, which bounds its memory. The inserts that are in flight then wait for their verdicts.
const MAX_TERM_KEYS: usize = 1 << 19;
const MAX_UNCONFIRMED_OBJECTS: usize = 1 << 14;

struct ReservedObject {
    /// `None` for this node.
    link: Option<PeerLink>,
    request_number: u64,
    created_ids: Vec<IntentId>,
    is_sequenced: bool,
}

#[derive(Default)]
struct Term {
    claim_slot: SlotNumber,
    last_number: u64,
    key_hashes: HashSet<u64>,
    unconfirmed: HashMap<InboxName, ReservedObject>,
    /// The unconfirmed objects that have landed, each with the arrival time of its fold request, oldest first.
    landed: VecDeque<(Instant, InboxName)>,
}

#[derive(Default)]
pub(super) struct Reservations {
    term: Option<Term>,
    term_count: u32,
    /// The next term starts once this position has committed.
    required_position: Position,
    /// Each with its link and request number, as are `replies`.
    requests: Vec<(Option<PeerLink>, u64, Vec<u64>)>,
    replies: VecDeque<(Option<PeerLink>, u64, ReservationReply)>,
    /// `path_record` is closed from this time on, once the reserved objects are committed.
    idle_at: Instant,
    pub path_record: PathRecord,
}

impl Reservations {
    /// The reservations for the next claim of the same leader.
    pub fn restart(&self) -> Self {
        Self { path_record: self.path_record.restart(), ..Self::default() }
    }

    pub fn add_request(&mut self, link: Option<PeerLink>, request_number: u64, key_hashes: Vec<u64>) {
        self.requests.push((link, request_number, key_hashes));
    }

    /// Refuses every key unless `has_capacity`.
    pub fn answer_requests(&mut self, now: Instant, log_time: Timestamp, has_capacity: bool) {
        for (link, request_number, key_hashes) in std::mem::take(&mut self.requests) {
            let reply = self.reserve_keys(log_time, (link, request_number), &key_hashes, has_capacity);
            if reply != ReservationReply::Refused {
                self.idle_at = now + MAX_FOLD_AGE;
            }
            self.replies.push_back((link, request_number, reply));
        }
    }

    fn reserve_keys(
        &mut self,
        log_time: Timestamp,
        (link, request_number): (Option<PeerLink>, u64),
        key_hashes: &[u64],
        has_capacity: bool,
    ) -> ReservationReply {
        self.term.take_if(|term| {
            term.key_hashes.len() >= MAX_TERM_KEYS || term.unconfirmed.len() >= MAX_UNCONFIRMED_OBJECTS
        });
        match self.term.as_mut().filter(|_| has_capacity) {
            Some(term) => {
                term.last_number = InboxName::get_first_reserved_number(log_time).max(term.last_number + 1);
                let name = InboxName::new_reserved(term.claim_slot, self.term_count, term.last_number);
                let reserve_key = |hash: &u64| term.key_hashes.insert(*hash) || is_planted(PlantedBug::ReserveKeyTwice);
                let are_reserved = key_hashes.iter().map(reserve_key).collect();
                let object = ReservedObject { link, request_number, created_ids: Vec::new(), is_sequenced: false };
                term.unconfirmed.insert(name, object);
                ReservationReply::Granted { name, are_reserved }
            }
            None => ReservationReply::Refused,
        }
    }

    /// What `path_record` should become. `None` if it should stay as it is.
    pub fn should_open_path(&self, now: Instant, committed_position: Position) -> Option<bool> {
        let has_earlier_inserts = self.term_count > 0 || self.path_record.is_closed_by_predecessor;
        match now < self.idle_at {
            true => Some(true),
            false => (has_earlier_inserts && committed_position >= self.required_position).then_some(false),
        }
    }

    pub fn record_landed(&mut self, now: Instant, name: InboxName) {
        if let Some(term) = self.term.as_mut().filter(|term| term.unconfirmed.contains_key(&name)) {
            term.landed.push_back((now, name));
        }
    }

    /// Takes the fields of the scheduler's `Report::Progress`.
    pub fn record_sequenced(&mut self, objects: &[InboxName], created: Vec<(InboxName, IntentId)>, position: Position) {
        // Without a term, objects are sequenced in the takeover, or have lost their confirmation.
        if objects.iter().any(|name| name.is_reserved()) {
            self.required_position = position;
        }
        let Some(term) = &mut self.term else { return };
        for (name, intent_id) in created {
            term.unconfirmed.entry(name).and_modify(|object| object.created_ids.push(intent_id));
        }
        for name in objects {
            term.unconfirmed.entry(*name).and_modify(|object| object.is_sequenced = true);
        }
    }

    /// Call it only after the takeover's search has been sequenced. `claim_slot` is that of the active epoch.
    pub fn start_term(&mut self, claim_slot: SlotNumber, committed_position: Position) {
        if self.term.is_none() && committed_position >= self.required_position {
            self.term_count += 1;
            self.term = Some(Term { claim_slot, ..Term::default() });
        }
    }

    /// The latest time after which a confirmation needs the leader to be proven current.
    pub fn get_awaited_time(&self) -> Option<Instant> {
        self.term.as_ref()?.landed.back().map(|(landed_at, _)| *landed_at).max(self.path_record.get_opened_at())
    }

    /// No successor was active at `current_at`. `opened_at` is that of `path_record`.
    pub fn confirm_objects(&mut self, current_at: Instant, opened_at: Option<Instant>) {
        let is_open = opened_at.is_some_and(|opened_at| opened_at < current_at);
        let Some(Term { unconfirmed, landed, .. }) = self.term.as_mut().filter(|_| is_open) else { return };
        landed.retain(|(landed_at, name)| {
            if *landed_at >= current_at || unconfirmed.get(name).is_some_and(|object| !object.is_sequenced) {
                return true;
            }
            if let Some(ReservedObject { link, request_number, created_ids, .. }) = unconfirmed.remove(name) {
                self.replies.push_back((link, request_number, ReservationReply::Confirmed(created_ids)));
            }
            false
        });
    }

    /// Sends the replies for other nodes, up to the next one for this node, which it returns.
    pub fn poll_own_reply(&mut self, effects: &mut Effects) -> Option<(u64, ReservationReply)> {
        loop {
            match self.replies.pop_front()? {
                (Some(link), request_number, reply) => {
                    effects.send(link, PeerMessage::Reservation { request_number, reply })
                }
                (None, request_number, reply) => return Some((request_number, reply)),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::ids::{Sequence, WriterId};
    use slotdb_format::stored::inbox::get_fold_order;

    use super::*;

    const INTENT_ID: IntentId = IntentId { writer_id: WriterId(1), sequence: Sequence(0) };

    fn poll_reply(reservations: &mut Reservations) -> Option<ReservationReply> {
        reservations.poll_own_reply(&mut Effects::default()).map(|(_, reply)| reply)
    }

    fn reserve_keys(reservations: &mut Reservations, key_hashes: &[u64]) -> Option<(InboxName, Vec<bool>)> {
        reservations.add_request(None, 0, key_hashes.to_vec());
        reservations.answer_requests(Instant(0), Timestamp(0), true);
        let ReservationReply::Granted { name, are_reserved } = poll_reply(reservations)? else { return None };
        Some((name, are_reserved))
    }

    fn start_reservations() -> Reservations {
        let mut reservations = Reservations::default();
        reservations.start_term(SlotNumber(7), Position(0));
        reservations
    }

    #[test]
    fn confirmation_needs_the_entries_and_a_proof_from_after_the_fold_request() {
        let mut reservations = start_reservations();
        let (name, _) = reserve_keys(&mut reservations, &[1]).unwrap();
        reservations.record_landed(Instant(10), name);
        reservations.confirm_objects(Instant(11), Some(Instant(0)));
        assert_eq!(poll_reply(&mut reservations), None);
        reservations.record_sequenced(&[name], vec![(name, INTENT_ID)], Position(1));
        reservations.confirm_objects(Instant(10), Some(Instant(0)));
        assert_eq!(poll_reply(&mut reservations), None);
        for opened_at in [None, Some(Instant(11))] {
            reservations.confirm_objects(Instant(11), opened_at);
            assert_eq!(poll_reply(&mut reservations), None);
        }
        reservations.confirm_objects(Instant(11), Some(Instant(0)));
        assert_eq!(poll_reply(&mut reservations), Some(ReservationReply::Confirmed(vec![INTENT_ID])));
    }

    #[test]
    fn path_closes_only_after_the_first_search_and_the_commit_of_every_reserved_object() {
        let idle_at = Instant(0) + MAX_FOLD_AGE;
        assert_eq!(Reservations::default().should_open_path(idle_at, Position(5)), None);
        let mut reservations = start_reservations();
        assert_eq!(reservations.should_open_path(Instant(1), Position(0)), Some(false));
        let (name, _) = reserve_keys(&mut reservations, &[1]).unwrap();
        reservations.record_sequenced(&[name], Vec::new(), Position(5));
        assert_eq!(reservations.should_open_path(Instant(1), Position(5)), Some(true));
        assert_eq!(reservations.should_open_path(idle_at, Position(4)), None);
        assert_eq!(reservations.should_open_path(idle_at, Position(5)), Some(false));
    }

    #[test]
    fn key_is_reserved_again_only_in_a_term_that_follows_the_commit_and_is_folded_first() {
        let mut reservations = start_reservations();
        let (first_name, _) = reserve_keys(&mut reservations, &[1]).unwrap();
        let (second_name, are_reserved) = reserve_keys(&mut reservations, &[1, 2, 2]).unwrap();
        assert_eq!(are_reserved, [false, true, false]);
        reservations.record_sequenced(&[first_name], Vec::new(), Position(5));
        reserve_keys(&mut reservations, &Vec::from_iter(0..MAX_TERM_KEYS as u64));
        assert_eq!(reserve_keys(&mut reservations, &[1]), None);
        reservations.start_term(SlotNumber(7), Position(4));
        assert_eq!(reserve_keys(&mut reservations, &[1]), None);
        reservations.start_term(SlotNumber(7), Position(5));
        let (third_name, are_reserved) = reserve_keys(&mut reservations, &[1]).unwrap();
        assert_eq!(are_reserved, [true]);
        assert!([third_name, first_name, second_name].map(get_fold_order).is_sorted());
        reservations.record_landed(Instant(10), first_name);
        reservations.confirm_objects(Instant(11), Some(Instant(0)));
        assert_eq!(poll_reply(&mut reservations), None);
    }
}
