//! Sends each batch to the standby before its first PUT, and refers to it when it has committed.
//! The standby therefore receives each payload once.

use slotdb_format::ids::{Position, SlotNumber};
use slotdb_format::log::{LogCursor, SealedBatch};
use slotdb_log::LogWriter;

use crate::PeerLink;
use crate::node::effects::Effects;
use crate::wire::PeerMessage;

#[derive(Default)]
pub(super) struct Announcer {
    link: Option<PeerLink>,
    /// `link` has been sent every batch after `start`, up to `end`.
    start: Position,
    end: Position,
}

impl Announcer {
    /// A new `standby_link` gets every batch in flight.
    pub fn announce_batches(&mut self, standby_link: Option<PeerLink>, writer: &LogWriter, effects: &mut Effects) {
        if standby_link != self.link {
            *self = Self { link: standby_link, ..Self::default() };
        }
        let announced_end = self.end;
        let Some(link) = self.link.filter(|_| writer.get_written_head().position > announced_end) else { return };
        for batch in writer.iter_uncommitted().skip_while(|batch| batch.get_head().position <= announced_end) {
            let previous_position = batch.encoded.header.previous_position;
            if previous_position != self.end {
                self.start = previous_position;
            }
            self.end = batch.get_head().position;
            effects.send(link, PeerMessage::Uncommitted { next_slot: writer.get_next_slot(), batch: batch.clone() });
        }
    }

    /// The message that tells `link` that `batch` has committed.
    pub fn create_commit_message(
        &self,
        link: PeerLink,
        batch: &SealedBatch,
        cursor: Option<LogCursor>,
        next_slot: SlotNumber,
    ) -> PeerMessage {
        let (head, cursor) = (batch.get_head(), cursor.map(Box::new));
        if self.link == Some(link) && self.start < head.position && head.position <= self.end {
            PeerMessage::Confirmed { cursor, next_slot, head }
        } else {
            PeerMessage::Committed { cursor, next_slot, batch: batch.clone() }
        }
    }
}
