//! The stream of committed batches between two followers: this node's subscription to the relay that
//! the leader has named, and the subscribers for which this node is the relay. In a very large cluster,
//! submissions travel the other way on the same links, so that the leader gets them in few messages.

use std::time::Duration;

use slotdb_format::ids::{Position, SlotNumber};
use slotdb_format::time::Instant;

use crate::election::timeouts::Timeouts;
use crate::node::effects::Effects;
use crate::replica::Replica;
use crate::replica::stream::StreamWindow;
use crate::wire::{LINK_TIMEOUT, PeerMessage};
use crate::{Output, PeerLink};

const RENEWAL_INTERVAL: Duration = Duration::from_millis(200);
const RECONNECT_DELAY: Duration = Duration::from_millis(20);

struct Subscription {
    address: String,
    link: Option<PeerLink>,
    renew_at: Instant,
    /// When the oldest unanswered renewal was sent.
    unanswered_since: Option<Instant>,
    /// The relay has answered no renewal for a takeover timeout, so submissions go to the leader itself.
    is_bypassed: bool,
}

struct Subscriber {
    link: PeerLink,
    renewed_at: Instant,
    window: StreamWindow,
}

#[derive(Default)]
pub(super) struct Relay {
    subscription: Option<Subscription>,
    subscribers: Vec<Subscriber>,
    is_link_lost: bool,
    /// Submissions have gone to a relay since [`Self::take_link_loss`] last returned `true`.
    has_forwarded: bool,
}

impl Relay {
    /// Whether the latest leader has left this node's stream to another follower.
    pub fn has_subscription(&self) -> bool {
        self.subscription.is_some()
    }

    pub fn get_subscription_link(&self) -> Option<PeerLink> {
        self.subscription.as_ref()?.link
    }

    /// The link for this node's submissions, unless they go to the leader itself.
    pub fn use_forward_link(&mut self) -> Option<PeerLink> {
        let link = self.subscription.as_ref().filter(|subscription| !subscription.is_bypassed)?.link?;
        self.has_forwarded = true;
        Some(link)
    }

    /// Whether the relay has answered no renewal for so long that waiting for its stream is useless.
    pub fn is_unanswered(&self, now: Instant, timeouts: &Timeouts) -> bool {
        let unanswered_since = self.subscription.as_ref().and_then(|subscription| subscription.unanswered_since);
        unanswered_since.is_some_and(|since| now - since >= timeouts.get_takeover_timeout())
    }

    pub fn record_renewal_answer(&mut self) {
        if let Some(subscription) = &mut self.subscription {
            (subscription.unanswered_since, subscription.is_bypassed) = (None, false);
        }
    }

    /// Whether a link to a relay has ended or timed out since the last call, and with it the submissions sent on it.
    pub fn take_link_loss(&mut self) -> bool {
        std::mem::take(&mut self.is_link_lost) && std::mem::take(&mut self.has_forwarded)
    }

    pub fn set_relay_address(&mut self, address: Option<&str>, effects: &mut Effects) {
        if self.subscription.as_ref().map(|subscription| subscription.address.as_str()) != address {
            let next = address.map(|address| Subscription {
                address: address.into(),
                link: None,
                renew_at: Instant(0),
                unanswered_since: None,
                is_bypassed: false,
            });
            let previous = std::mem::replace(&mut self.subscription, next);
            if let Some(link) = previous.and_then(|previous| previous.link) {
                effects.push(Output::Disconnect(link));
                self.is_link_lost = true;
            }
        }
    }

    /// Makes the subscribers send their submissions again, since this node may have dropped some.
    pub fn close_subscribers(&mut self, effects: &mut Effects) {
        self.subscribers.drain(..).for_each(|subscriber| effects.push(Output::Disconnect(subscriber.link)));
    }

    pub fn list_windows(&self) -> Vec<(PeerLink, StreamWindow)> {
        self.subscribers.iter().map(|subscriber| (subscriber.link, subscriber.window)).collect()
    }

    pub fn handle_subscribe(&mut self, now: Instant, link: PeerLink, position: Position) {
        let index = self.subscribers.iter().position(|subscriber| subscriber.link == link).unwrap_or_else(|| {
            self.subscribers.push(Subscriber { link, renewed_at: now, window: StreamWindow::default() });
            self.subscribers.len() - 1
        });
        self.subscribers[index].renewed_at = now;
        self.subscribers[index].window.record_applied(position);
    }

    pub fn handle_closed(&mut self, now: Instant, link: PeerLink) {
        self.subscribers.retain(|subscriber| subscriber.link != link);
        if let Some(subscription) = self.subscription.as_mut().filter(|subscription| subscription.link == Some(link)) {
            (subscription.link, subscription.renew_at) = (None, now + RECONNECT_DELAY);
            self.is_link_lost |= !std::mem::replace(&mut subscription.is_bypassed, true);
        }
    }

    pub fn run_due_work(&mut self, now: Instant, timeouts: &Timeouts, replica: &Replica, effects: &mut Effects) {
        let position = replica.state.get_position();
        if let Some(subscription) = &mut self.subscription
            && effects.poll_deadline(now, subscription.renew_at)
        {
            subscription.renew_at = now + RENEWAL_INTERVAL;
            if now - *subscription.unanswered_since.get_or_insert(now) >= timeouts.get_takeover_timeout() {
                self.is_link_lost |= !std::mem::replace(&mut subscription.is_bypassed, true);
            }
            let link = *subscription.link.get_or_insert_with(|| effects.connect(subscription.address.clone()));
            effects.send(link, PeerMessage::Subscribe { position });
        }
        let link_timeout = LINK_TIMEOUT + timeouts.get_detection_delay();
        for expired in self.subscribers.extract_if(.., |subscriber| now - subscriber.renewed_at >= link_timeout) {
            effects.push(Output::Disconnect(expired.link));
        }
        for subscriber in &mut self.subscribers {
            subscriber.window.send_batches(replica, |batch, cursor| {
                let cursor = cursor.map(Box::new);
                let message = PeerMessage::Committed { batch: batch.clone(), cursor, next_slot: SlotNumber(0) };
                effects.send(subscriber.link, message);
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Relays change most when the cluster is overloaded, and then a needless resend of every pending write prolongs that.
    #[test]
    fn change_of_relay_causes_a_resend_only_if_submissions_went_through_it() {
        let (mut relay, mut effects) = (Relay::default(), Effects::default());
        relay.set_relay_address(Some("first"), &mut effects);
        let losses = [(false, "second"), (true, "third"), (false, "fourth")].map(|(is_used, next_address)| {
            relay.subscription.as_mut().unwrap().link = Some(effects.connect(String::new()));
            assert!(!is_used || relay.use_forward_link().is_some());
            relay.set_relay_address(Some(next_address), &mut effects);
            relay.take_link_loss()
        });
        assert_eq!(losses, [false, true, false]);
    }
}
