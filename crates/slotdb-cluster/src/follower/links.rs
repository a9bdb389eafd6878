//! A follower's links to the nodes that may be leading. The latest to send a heartbeat is followed.
//!
//! While it hears a leader, a follower also keeps a link to the standby, on which a takeover is announced.

use std::time::Duration;

use slotdb_format::ids::{Position, SlotNumber};
use slotdb_format::time::Instant;

use crate::node::effects::Effects;
use crate::node::io::{CloseCause, Output, PeerLink};
use crate::wire::{LINK_TIMEOUT, PeerMessage};

const RECONNECT_DELAY: Duration = Duration::from_millis(100);
const MAX_CONTACTS: usize = 6;

#[derive(Clone, Copy, PartialEq, Eq)]
enum ContactState {
    /// The node may lead.
    Unknown,
    NotLeader,
    Refused,
}

struct Contact {
    address: String,
    link: Option<PeerLink>,
    state: ContactState,
    /// When the link was opened or last carried a message.
    active_at: Instant,
    pinged_at: Option<Instant>,
    connect_at: Instant,
}

/// What a follower sends on its links in one step.
pub(super) struct PingSchedule<'a> {
    pub interval: Duration,
    pub position: Position,
    /// The link of a leader that is heard. The other links get only enough pings to stay open.
    pub leader_link: Option<PeerLink>,
    /// The address of a leader that has been silent for long enough to send a pre-vote.
    pub silent_leader: Option<&'a str>,
    pub link_timeout: Duration,
}

pub(super) struct Links {
    own_address: String,
    contacts: Vec<Contact>,
    /// The links on which other nodes have pinged this one.
    inbound: Vec<PeerLink>,
}

impl Links {
    pub fn new(own_address: String) -> Self {
        Self { own_address, contacts: Vec::new(), inbound: Vec::new() }
    }

    pub fn get_own_address(&self) -> &str {
        &self.own_address
    }

    pub fn add_address(&mut self, address: &str) {
        if address != self.own_address && self.find_contact(address).is_none() {
            self.contacts.push(Contact {
                address: address.to_owned(),
                link: None,
                state: ContactState::Unknown,
                active_at: Instant(0),
                pinged_at: None,
                connect_at: Instant(0),
            });
        }
    }

    /// Pings `address` in the next step, and connects to it first if necessary.
    pub fn request_ping(&mut self, address: &str) {
        self.add_address(address);
        for contact in self.contacts.iter_mut().filter(|contact| contact.address == address) {
            (contact.state, contact.pinged_at, contact.connect_at) = (ContactState::Unknown, None, Instant(0));
        }
    }

    /// Makes a ping due on every link.
    pub fn request_pings(&mut self) {
        self.contacts.iter_mut().for_each(|contact| contact.pinged_at = None);
    }

    fn find_contact(&self, address: &str) -> Option<&Contact> {
        self.contacts.iter().find(|contact| contact.address == address)
    }

    pub fn is_refused(&self, address: &str) -> bool {
        self.find_contact(address).is_some_and(|contact| contact.state == ContactState::Refused)
    }

    /// Whether nothing listens at `address`, or the node there says that it does not lead.
    pub fn is_not_leader(&self, address: &str) -> bool {
        address == self.own_address
            || self.find_contact(address).is_some_and(|contact| contact.state != ContactState::Unknown)
    }

    pub fn get_address(&self, link: PeerLink) -> Option<&str> {
        self.contacts.iter().find(|contact| contact.link == Some(link)).map(|contact| contact.address.as_str())
    }

    /// Returns `false` for a link that this node has closed.
    pub fn record_message(&mut self, now: Instant, link: PeerLink, message: &PeerMessage) -> bool {
        let Some(contact) = self.contacts.iter_mut().find(|contact| contact.link == Some(link)) else { return false };
        contact.state = match message {
            PeerMessage::NotLeader { .. } => ContactState::NotLeader,
            // A node that replays the log sends these too.
            PeerMessage::Subscribed | PeerMessage::Committed { .. } => contact.state,
            _ => ContactState::Unknown,
        };
        contact.active_at = now;
        true
    }

    pub fn record_inbound_ping(&mut self, link: PeerLink) {
        if !self.inbound.contains(&link) {
            self.inbound.push(link);
        }
    }

    pub fn handle_closed(&mut self, now: Instant, link: PeerLink, cause: CloseCause) {
        self.inbound.retain(|inbound| *inbound != link);
        if let Some(contact) = self.contacts.iter_mut().find(|contact| contact.link == Some(link)) {
            // Reconnecting at once tells a dead process, which refuses, from a broken connection.
            // The second attempt is quick too, because a dying process may still accept one.
            let is_first_loss = now - contact.connect_at > RECONNECT_DELAY * 2;
            let delay = if cause == CloseCause::Broken { RECONNECT_DELAY / 20 } else { RECONNECT_DELAY };
            contact.connect_at = if is_first_loss { now } else { now + delay };
            contact.link = None;
            contact.state = if cause == CloseCause::Refused { ContactState::Refused } else { ContactState::Unknown };
        }
    }

    /// Tells every linked node, and closes the links that this node opened.
    pub fn announce_takeover(&mut self, started_below: SlotNumber, effects: &mut Effects) {
        for link in self.inbound.iter().copied().chain(self.contacts.iter().filter_map(|contact| contact.link)) {
            effects.send(link, PeerMessage::TakingOver { address: self.own_address.clone(), started_below });
        }
        self.retain_addresses(|_| false, effects);
    }

    /// Closes the links to the other addresses, and forgets them.
    pub fn retain_addresses(&mut self, is_retained: impl Fn(&str) -> bool, effects: &mut Effects) {
        for contact in self.contacts.extract_if(.., |contact| !is_retained(&contact.address)) {
            contact.link.into_iter().for_each(|link| effects.push(Output::Disconnect(link)));
        }
    }

    pub fn run_due_work(&mut self, now: Instant, schedule: &PingSchedule<'_>, effects: &mut Effects) {
        let excess_count = self.contacts.len().saturating_sub(MAX_CONTACTS);
        for link in self.contacts.drain(..excess_count).filter_map(|contact| contact.link) {
            effects.push(Output::Disconnect(link));
        }
        for contact in &mut self.contacts {
            if let Some(link) = contact.link.take_if(|_| now - contact.active_at > schedule.link_timeout) {
                effects.push(Output::Disconnect(link));
                contact.state = ContactState::Unknown;
            }
            if contact.link.is_none() && effects.poll_deadline(now, contact.connect_at) {
                contact.link = Some(effects.connect(contact.address.clone()));
                (contact.active_at, contact.pinged_at) = (now, None);
            }
            let Some(link) = contact.link else { continue };
            let is_idle = schedule.leader_link.is_some_and(|leader_link| leader_link != link);
            let interval = if is_idle { LINK_TIMEOUT / 3 } else { schedule.interval };
            if contact.pinged_at.is_some_and(|pinged_at| !effects.poll_deadline(now, pinged_at + interval)) {
                continue;
            }
            contact.pinged_at = Some(now);
            effects.wake_at(now + interval);
            if let Some(leader_address) = schedule.silent_leader.filter(|address| *address != contact.address) {
                effects.send(link, PeerMessage::PreVote { leader_address: leader_address.to_owned() });
            }
            let (address, position) = (self.own_address.clone(), schedule.position);
            effects.send(link, PeerMessage::Ping { address, position, sent_at: now, interval: schedule.interval });
        }
    }
}
