//! Exhaustive search of an abstract model of the direct path. Only the names of inbox objects are the product's.
//!
//! It assumes what the model of the log shows: one leader at a time commits, a claim is void unless it starts at the
//! end of the log, and a leader is proven current only while no later claim is valid. Any step may be delayed forever,
//! which covers stale leaders, late PUTs and nodes that die after acknowledging.

use std::collections::BTreeSet;

use slotdb_format::ids::SlotNumber;
use slotdb_format::store::InboxName;

use super::Counterexample;
use super::search::{Model, search_states};
use crate::oracle::{CheckResult, require};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DirectWrite {
    /// On route `direct`, with its key. It may also reach any leader through the log.
    Insert(u8),
    /// Any other write of that key of the direct table. A drop acts like one.
    Create(u8),
    /// A write of an ordinary table.
    Ordinary,
}

/// Each removes one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DirectBug {
    ConfirmWithoutProof,
    ProveBeforePut,
    ConfirmBeforeSequencing,
    ConfirmInLaterTerm,
    ReserveKeyTwice,
    StartTermBeforeCommit,
    FoldEarliestTermFirst,
    FoldLatestObjectFirst,
    SearchBesideFences,
    TrustListingBeforeArrival,
    TrustListingForDirectTable,
    ProveBeforeOpening,
    TrustAbsentRecord,
    TrustEarlierClosing,
    CloseBeforeSearch,
    CloseBeforeCommit,
    CloseAnyVersion,
    ReadRecordBesideFences,
    PeekBeforeArrival,
    PeekAtEarlierClosing,
}

#[derive(Clone, Debug, Hash)]
pub struct DirectBounds {
    pub writes: Vec<DirectWrite>,
    /// The first one leads from the start.
    pub leader_count: usize,
    /// The terms that the first leader may start. Each other leader may start one.
    pub first_leader_term_count: u32,
    /// How many PUTs of `direct-path` each leader may send. A leader of an earlier version sends none.
    pub record_write_count: u32,
    pub bug: Option<DirectBug>,
}

/// Returns the number of states, and whether one had an acknowledged insert that only the inbox of a later leader held.
pub fn check_direct_model(bounds: &DirectBounds) -> Result<(usize, bool), Counterexample> {
    let mut leaders = vec![Leader::default(); bounds.leader_count];
    (leaders[0].has_claimed, leaders[0].search) = (true, Some(Vec::new()));
    let writes = vec![Write::default(); bounds.writes.len()];
    let initial =
        System { bounds, leaders, writes, log: Vec::new(), live_index: 0, closing_index: None, has_record: false };
    let mut has_inherited_insert = false;
    let state_count = search_states(initial, &(), |system| {
        let is_inherited =
            |index: usize| system.is_unfolded(index) && !system.leaders[system.live_index].sequence.contains(&index);
        has_inherited_insert |= (0..system.writes.len()).any(is_inherited);
    })?;
    Ok((state_count, has_inherited_insert))
}

#[derive(Clone, Default, Hash)]
struct Leader {
    has_claimed: bool,
    /// The log as it was at the claim, and then this leader's entries.
    sequence: Vec<usize>,
    /// The live leader and the length of the log at the claim.
    claim_start: (usize, usize),
    /// The objects that the first search has listed and not folded, last first.
    search: Option<Vec<usize>>,
    /// The writes that a listing without reserved objects has released.
    released: BTreeSet<usize>,
    term_count: u32,
    has_term: bool,
    /// The keys of the term, in the order of their reservations.
    reserved_keys: Vec<u8>,
    record_write_count: u32,
    /// It has sent a closing, and no opening has landed since.
    needs_opening: bool,
    /// The leader before it, once its claim is valid.
    predecessor_index: Option<usize>,
    /// A closing is in flight, and its condition holds.
    is_closing: bool,
    /// It has read its predecessor's closing, which releases every write of an ordinary table.
    has_found_closed_record: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Object {
    #[default]
    Absent,
    Landed,
    Deleted,
}

#[derive(Clone, Default, Hash)]
struct Write {
    /// The inserts that were acknowledged when it started, and are not in the log.
    preceding: Option<BTreeSet<usize>>,
    /// The leader, the term and the object's number.
    reservation: Option<(usize, u32, u64)>,
    object: Object,
    is_proven: bool,
    is_acknowledged: bool,
}

#[derive(Clone, Hash)]
struct System<'a> {
    bounds: &'a DirectBounds,
    leaders: Vec<Leader>,
    writes: Vec<Write>,
    log: Vec<usize>,
    /// The leader with the last valid claim.
    live_index: usize,
    /// The leader whose closing is the stored record.
    closing_index: Option<usize>,
    has_record: bool,
}

/// The fields are the index of a leader, of a write, or of both in this order.
#[derive(Clone, Copy, Debug)]
enum Step {
    Start(usize),
    Reserve(usize, usize),
    Put(usize),
    Prove(usize),
    Acknowledge(usize),
    Delete(usize),
    Sequence(usize, usize),
    Commit,
    Claim(usize),
    Fence(usize),
    List(usize),
    Search(usize),
    Fold(usize),
    StartTerm(usize),
    EndTerm(usize),
    ReadRecord(usize),
    /// A read of the record beside the fences, which stands for a listing.
    PeekRecord(usize),
    OpenRecord(usize),
    SendClosing(usize),
    LandClosing(usize),
}

impl System<'_> {
    fn has_bug(&self, bug: DirectBug) -> bool {
        self.bounds.bug == Some(bug)
    }

    fn get_key(&self, index: usize) -> Option<u8> {
        match self.bounds.writes[index] {
            DirectWrite::Insert(key) | DirectWrite::Create(key) => Some(key),
            DirectWrite::Ordinary => None,
        }
    }

    /// The write of `entries` that has created the row with the key of the write `index`.
    fn find_creator(&self, entries: &[usize], index: usize) -> Option<usize> {
        entries.iter().copied().find(|other| self.get_key(*other) == self.get_key(index))
    }

    fn is_unfolded(&self, index: usize) -> bool {
        self.writes[index].is_acknowledged && !self.log.contains(&index)
    }

    fn is_recovered(&self, leader_index: usize) -> bool {
        self.leaders[leader_index].search.as_ref().is_some_and(Vec::is_empty)
    }

    fn has_committed_objects(&self, leader_index: usize) -> bool {
        let is_committed = |index: &usize| self.writes[*index].object == Object::Absent || self.log.contains(index);
        self.leaders[leader_index].sequence.iter().all(is_committed)
    }

    fn has_open_record(&self, leader_index: usize) -> bool {
        !self.leaders[leader_index].needs_opening
    }

    fn list_inbox(&self) -> Vec<usize> {
        let mut indexes: Vec<_> =
            (0..self.writes.len()).filter(|index| self.writes[*index].object == Object::Landed).collect();
        indexes.sort_by_key(|index| {
            let (leader_index, term_number, number) = self.writes[*index].reservation.expect("the object has a name");
            match self.bounds.bug {
                Some(DirectBug::FoldEarliestTermFirst) => {
                    InboxName::new_reserved(SlotNumber(9 - leader_index as u64), term_number, number)
                }
                Some(DirectBug::FoldLatestObjectFirst) => {
                    InboxName::new_reserved(SlotNumber(leader_index as u64), term_number, 9 - number)
                }
                _ => InboxName::new_reserved(SlotNumber(leader_index as u64), term_number, number),
            }
        });
        indexes
    }

    fn is_enabled(&self, step: Step) -> bool {
        match step {
            Step::Start(index) => self.writes[index].preceding.is_none(),
            Step::Reserve(leader_index, index) => {
                let (leader, write) = (&self.leaders[leader_index], &self.writes[index]);
                matches!(self.bounds.writes[index], DirectWrite::Insert(key)
                    if !leader.reserved_keys.contains(&key) || self.has_bug(DirectBug::ReserveKeyTwice))
                    && leader.has_term
                    && write.preceding.is_some()
                    && write.reservation.is_none()
            }
            Step::Put(index) => self.writes[index].reservation.is_some() && self.writes[index].object == Object::Absent,
            Step::Prove(index) => self.writes[index].reservation.is_some_and(|(leader_index, ..)| {
                (leader_index == self.live_index || self.has_bug(DirectBug::ConfirmWithoutProof))
                    && (self.writes[index].object > Object::Absent || self.has_bug(DirectBug::ProveBeforePut))
                    && (self.has_open_record(leader_index) || self.has_bug(DirectBug::ProveBeforeOpening))
            }),
            Step::Acknowledge(index) => self.writes[index].reservation.is_some_and(|(leader_index, term_number, _)| {
                let (leader, creator) =
                    (&self.leaders[leader_index], self.find_creator(&self.leaders[leader_index].sequence, index));
                self.writes[index].is_proven
                    && self.has_open_record(leader_index)
                    && self.writes[index].object > Object::Absent
                    && ((leader.has_term && leader.term_count == term_number)
                        || self.has_bug(DirectBug::ConfirmInLaterTerm))
                    && (creator == Some(index)
                        || (creator.is_none() && self.has_bug(DirectBug::ConfirmBeforeSequencing)))
            }),
            Step::Delete(index) => self.writes[index].object == Object::Landed && self.log.contains(&index),
            Step::Sequence(leader_index, index) => {
                let leader = &self.leaders[leader_index];
                self.writes[index].preceding.is_some()
                    && !leader.sequence.contains(&index)
                    && (self.is_recovered(leader_index)
                        || leader.released.contains(&index)
                        || (leader.has_found_closed_record && self.get_key(index).is_none()))
            }
            Step::Commit => self.leaders[self.live_index].sequence.len() > self.log.len(),
            Step::Claim(leader_index) => {
                !self.leaders[leader_index].has_claimed && self.leaders[leader_index - 1].has_claimed
            }
            Step::Fence(leader_index) => self.leaders[leader_index].has_claimed && leader_index > self.live_index,
            Step::List(leader_index) => {
                self.leaders[leader_index].has_claimed
                    && !self.is_recovered(leader_index)
                    && self.list_inbox().is_empty()
            }
            Step::Search(leader_index) => {
                let leader = &self.leaders[leader_index];
                let is_fenced = leader.claim_start.0 == leader_index;
                leader.search.is_none()
                    && (is_fenced || (leader.has_claimed && self.has_bug(DirectBug::SearchBesideFences)))
            }
            Step::Fold(leader_index) => {
                self.leaders[leader_index].search.as_ref().is_some_and(|names| !names.is_empty())
            }
            Step::StartTerm(leader_index) => {
                let leader = &self.leaders[leader_index];
                self.is_recovered(leader_index)
                    && leader.claim_start.0 == leader_index
                    && !leader.has_term
                    && leader.term_count < self.get_max_term_count(leader_index)
                    && (self.has_committed_objects(leader_index) || self.has_bug(DirectBug::StartTermBeforeCommit))
            }
            Step::EndTerm(leader_index) => {
                let leader = &self.leaders[leader_index];
                leader.has_term && leader.term_count < self.get_max_term_count(leader_index)
            }
            Step::ReadRecord(leader_index) => {
                let leader = &self.leaders[leader_index];
                let is_fenced = leader.claim_start.0 == leader_index;
                let predecessor_index = leader.predecessor_index.unwrap_or(leader.claim_start.0);
                let is_closed = match self.closing_index {
                    Some(index) => index == predecessor_index || self.has_bug(DirectBug::TrustEarlierClosing),
                    None => !self.has_record && self.has_bug(DirectBug::TrustAbsentRecord),
                };
                is_closed
                    && !self.is_recovered(leader_index)
                    && (is_fenced || (leader.has_claimed && self.has_bug(DirectBug::ReadRecordBesideFences)))
            }
            Step::PeekRecord(leader_index) => {
                let leader = &self.leaders[leader_index];
                let predecessor_index = leader.predecessor_index.unwrap_or(leader.claim_start.0);
                let is_trusted = |index| index == predecessor_index || self.has_bug(DirectBug::PeekAtEarlierClosing);
                leader.has_claimed && !self.is_recovered(leader_index) && self.closing_index.is_some_and(is_trusted)
            }
            Step::OpenRecord(leader_index) => {
                let leader = &self.leaders[leader_index];
                leader.record_write_count < self.bounds.record_write_count
                    && !leader.reserved_keys.is_empty()
                    && leader.needs_opening
            }
            Step::SendClosing(leader_index) => {
                let leader = &self.leaders[leader_index];
                leader.record_write_count < self.bounds.record_write_count
                    && self.closing_index != Some(leader_index)
                    && !leader.is_closing
                    && leader.claim_start.0 == leader_index
                    && (self.is_recovered(leader_index)
                        || leader.has_found_closed_record
                        || self.has_bug(DirectBug::CloseBeforeSearch))
                    && (self.has_committed_objects(leader_index) || self.has_bug(DirectBug::CloseBeforeCommit))
            }
            Step::LandClosing(leader_index) => self.leaders[leader_index].is_closing,
        }
    }

    fn get_max_term_count(&self, leader_index: usize) -> u32 {
        if leader_index == 0 { self.bounds.first_leader_term_count } else { 1 }
    }

    fn send_claim(&mut self, leader_index: usize) {
        let claim_start = (self.live_index, self.log.len());
        self.leaders[leader_index] =
            Leader { has_claimed: true, sequence: self.log.clone(), claim_start, ..Leader::default() };
    }

    fn write_record(&mut self, closing_index: Option<usize>) {
        (self.closing_index, self.has_record) = (closing_index, true);
        let is_unconditional = self.has_bug(DirectBug::CloseAnyVersion);
        self.leaders.iter_mut().for_each(|leader| leader.is_closing &= is_unconditional);
    }

    fn check_acknowledged_inserts(&self) -> CheckResult {
        for (index, write) in self.writes.iter().enumerate() {
            let is_overtaking = self.log.contains(&index) && write.preceding.iter().flatten().next().is_some();
            require!(
                !is_overtaking,
                DirectInsertRace,
                "write {index} is logged before the inserts {:?}",
                write.preceding
            );
            let creator =
                self.find_creator(&self.log, index).filter(|creator| write.is_acknowledged && *creator != index);
            require!(creator.is_none(), DirectInsertRace, "insert {index} has lost its key to write {creator:?}");
        }
        Ok(())
    }
}

impl Model for System<'_> {
    type Bounds = ();
    type Step = Step;

    fn list_steps(&self, (): &()) -> Vec<Step> {
        let mut steps = vec![Step::Commit];
        for index in 0..self.writes.len() {
            steps
                .extend([Step::Start, Step::Put, Step::Prove, Step::Acknowledge, Step::Delete].map(|step| step(index)));
            steps.extend(
                (0..self.leaders.len())
                    .flat_map(|leader| [Step::Reserve(leader, index), Step::Sequence(leader, index)]),
            );
        }
        for leader_index in 0..self.leaders.len() {
            let leader_steps =
                [Step::Claim, Step::Fence, Step::List, Step::Search, Step::Fold, Step::StartTerm, Step::EndTerm];
            let record_steps =
                [Step::ReadRecord, Step::PeekRecord, Step::OpenRecord, Step::SendClosing, Step::LandClosing];
            steps.extend(leader_steps.into_iter().chain(record_steps).map(|step| step(leader_index)));
        }
        steps.retain(|step| self.is_enabled(*step));
        steps
    }

    fn apply_step(&mut self, step: Step) -> CheckResult {
        let write_indexes = 0..self.writes.len();
        match step {
            Step::Start(index) => {
                self.writes[index].preceding = Some(write_indexes.filter(|other| self.is_unfolded(*other)).collect())
            }
            Step::Reserve(leader_index, index) => {
                let key = self.get_key(index);
                let leader = &mut self.leaders[leader_index];
                leader.reserved_keys.extend(key);
                self.writes[index].reservation =
                    Some((leader_index, leader.term_count, leader.reserved_keys.len() as u64));
            }
            Step::Put(index) => self.writes[index].object = Object::Landed,
            Step::Prove(index) => self.writes[index].is_proven = true,
            Step::Acknowledge(index) => self.writes[index].is_acknowledged = true,
            Step::Delete(index) => self.writes[index].object = Object::Deleted,
            Step::Sequence(leader_index, index) => self.leaders[leader_index].sequence.push(index),
            Step::Commit => {
                let index = self.leaders[self.live_index].sequence[self.log.len()];
                self.log.push(index);
                self.writes
                    .iter_mut()
                    .flat_map(|write| &mut write.preceding)
                    .for_each(|preceding| _ = preceding.remove(&index));
            }
            Step::Claim(leader_index) => self.send_claim(leader_index),
            Step::Fence(leader_index) => {
                if self.leaders[leader_index].claim_start != (self.live_index, self.log.len()) {
                    self.send_claim(leader_index);
                }
                self.leaders[leader_index].predecessor_index = Some(self.live_index);
                (self.live_index, self.leaders[leader_index].claim_start) = (leader_index, (leader_index, 0));
            }
            Step::List(leader_index) | Step::PeekRecord(leader_index) => {
                let early_bug = match step {
                    Step::List(_) => DirectBug::TrustListingBeforeArrival,
                    _ => DirectBug::PeekBeforeArrival,
                };
                let is_released = |index: &usize| {
                    (self.writes[*index].preceding.is_some() || self.has_bug(early_bug))
                        && (self.get_key(*index).is_none() || self.has_bug(DirectBug::TrustListingForDirectTable))
                };
                self.leaders[leader_index].released = write_indexes.filter(is_released).collect();
            }
            Step::Search(leader_index) => {
                self.leaders[leader_index].search = Some(self.list_inbox().into_iter().rev().collect())
            }
            Step::Fold(leader_index) => {
                let leader = &mut self.leaders[leader_index];
                let index = leader.search.as_mut().and_then(Vec::pop).expect("the search has an object");
                if self.writes[index].object == Object::Landed && !leader.sequence.contains(&index) {
                    leader.sequence.push(index);
                }
            }
            Step::StartTerm(leader_index) => {
                let leader = &mut self.leaders[leader_index];
                (leader.has_term, leader.term_count) = (true, leader.term_count + 1);
            }
            Step::EndTerm(leader_index) => {
                (self.leaders[leader_index].has_term, self.leaders[leader_index].reserved_keys) = (false, Vec::new())
            }
            Step::ReadRecord(leader_index) => self.leaders[leader_index].has_found_closed_record = true,
            Step::OpenRecord(leader_index) => {
                let leader = &mut self.leaders[leader_index];
                (leader.needs_opening, leader.record_write_count) = (false, leader.record_write_count + 1);
                self.write_record(None);
            }
            Step::SendClosing(leader_index) => {
                let leader = &mut self.leaders[leader_index];
                (leader.needs_opening, leader.record_write_count) = (true, leader.record_write_count + 1);
                leader.is_closing = true;
                // A confirmation needs a proof from after the next opening.
                for write in &mut self.writes {
                    write.is_proven &= write.reservation.is_some_and(|(index, ..)| index != leader_index);
                }
            }
            Step::LandClosing(leader_index) => {
                self.leaders[leader_index].is_closing = false;
                self.write_record(Some(leader_index));
            }
        }
        // These have no effect after the first search, so states that differ only in them are equal.
        for leader in self.leaders.iter_mut().filter(|leader| leader.search.as_ref().is_some_and(Vec::is_empty)) {
            (leader.released, leader.has_found_closed_record, leader.predecessor_index) = Default::default();
        }
        self.check_acknowledged_inserts()
    }

    fn describe_step(&self, step: Step) -> String {
        format!("{step:?}")
    }
}
