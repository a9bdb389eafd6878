//! What a node forwards when a client sends a pending write again.

use slotdb_format::ids::{ConnectionId, IntentId, Sequence, WriterId};
use slotdb_format::model::{Insert, Intent, Operation, Route, Submission};
use slotdb_format::wire::ClientRequest;

use super::script::{OTHER, OWN_ADDRESS, Script};
use crate::Input;

#[test]
fn resend_with_a_later_deadline_is_forwarded_only_when_the_first_attempt_ends() {
    let mut script = Script::new_follower(&[OTHER, OWN_ADDRESS]);
    let id = IntentId { writer_id: WriterId(1), sequence: Sequence(0) };
    let intent =
        Intent { id, settled_below: Sequence(0), operation: Operation::Insert(Insert::new("orders", 1, vec![7])) };
    let submission = Submission { unfolded: Vec::new(), intent };
    let forward_counts = [1000, 1000, 950].map(|duration_ms| {
        let request = ClientRequest::SubmitWithTimeout {
            timeout_ms: 3000,
            route: Route::Log,
            submission: submission.clone().into(),
        };
        script.node.handle_input(script.get_now(), Input::Client { connection_id: ConnectionId(1), request });
        script.run_for(duration_ms);
        script.write_messages.len()
    });
    assert_eq!(forward_counts, [1, 1, 2]);
}
