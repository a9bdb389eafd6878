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
//! No reservation expires or delays another write. See `journal/direct-insert-reservations.md`.

use std::collections::VecDeque;

use slotdb_format::collections::{HashMap, HashSet};
use slotdb_format::ids::{IntentId, Position, SlotNumber};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::InboxName;
use slotdb_format::time::Instant;

use crate::PeerLink;
use crate::effects::Effects;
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
    object_count: u64,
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
    /// Each with its link and request number.
    replies: VecDeque<(Option<PeerLink>, u64, ReservationReply)>,
}

impl Reservations {
    /// Refuses every key unless `has_capacity`.
    pub fn reserve_keys(
        &mut self,
        link: Option<PeerLink>,
        request_number: u64,
        key_hashes: &[u64],
        has_capacity: bool,
    ) {
        self.term.take_if(|term| {
            term.key_hashes.len() >= MAX_TERM_KEYS || term.unconfirmed.len() >= MAX_UNCONFIRMED_OBJECTS
        });
        let reply = match self.term.as_mut().filter(|_| has_capacity) {
            Some(term) => {
                term.object_count += 1;
                let name = InboxName::new_reserved(term.claim_slot, self.term_count, term.object_count);
                let reserve_key = |hash: &u64| term.key_hashes.insert(*hash) || is_planted(PlantedBug::ReserveKeyTwice);
                let are_reserved = key_hashes.iter().map(reserve_key).collect();
                let object = ReservedObject { link, request_number, created_ids: Vec::new(), is_sequenced: false };
                term.unconfirmed.insert(name, object);
                ReservationReply::Granted { name, are_reserved }
            }
            None => ReservationReply::Refused,
        };
        self.replies.push_back((link, request_number, reply));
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
        self.term.as_ref()?.landed.back().map(|(landed_at, _)| *landed_at)
    }

    /// No successor was active at `current_at`.
    pub fn confirm_objects(&mut self, current_at: Instant) {
        let Some(Term { unconfirmed, landed, .. }) = &mut self.term else { return };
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

    use super::*;
    use crate::inbox_search::get_fold_order;

    const INTENT_ID: IntentId = IntentId { writer_id: WriterId(1), sequence: Sequence(0) };

    fn poll_reply(reservations: &mut Reservations) -> Option<ReservationReply> {
        reservations.poll_own_reply(&mut Effects::default()).map(|(_, reply)| reply)
    }

    fn reserve_keys(reservations: &mut Reservations, key_hashes: &[u64]) -> Option<(InboxName, Vec<bool>)> {
        reservations.reserve_keys(None, 0, key_hashes, true);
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
        reservations.confirm_objects(Instant(11));
        assert_eq!(poll_reply(&mut reservations), None);
        reservations.record_sequenced(&[name], vec![(name, INTENT_ID)], Position(1));
        reservations.confirm_objects(Instant(10));
        assert_eq!(poll_reply(&mut reservations), None);
        reservations.confirm_objects(Instant(11));
        assert_eq!(poll_reply(&mut reservations), Some(ReservationReply::Confirmed(vec![INTENT_ID])));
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
        reservations.confirm_objects(Instant(11));
        assert_eq!(poll_reply(&mut reservations), None);
    }
}
