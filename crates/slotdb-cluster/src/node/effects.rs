//! Collects a node's outputs, its next deadline, and the purpose of each operation in flight.

use std::collections::VecDeque;

use slotdb_format::collections::HashMap;
use slotdb_format::ids::ConnectionId;
use slotdb_format::store::StoreRequest;
use slotdb_format::time::Instant;
use slotdb_format::wire::{ClientResponse, NodeStatus};
use slotdb_txn::LoadRequest;

use crate::election::store_latency::StoreLatency;
use crate::node::operation::Operation;
use crate::wire::PeerMessage;
use crate::{OperationId, Output, PeerLink};

#[derive(Default)]
pub(crate) struct Effects {
    pub outputs: VecDeque<Output>,
    pub deadline: Instant,
    /// Only the fields that count events are used.
    pub counters: NodeStatus,
    pub store_latency: StoreLatency,
    operations: HashMap<OperationId, Operation>,
    last_id: u64,
}

impl Effects {
    pub fn push(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn respond(&mut self, connection_id: ConnectionId, response: ClientResponse) {
        self.push(Output::Respond { connection_id, response });
    }

    pub fn send(&mut self, link: PeerLink, message: PeerMessage) {
        self.push(Output::Send { link, message });
    }

    pub fn connect(&mut self, address: String) -> PeerLink {
        self.last_id += 1;
        let link = PeerLink::Outbound(ConnectionId(self.last_id));
        self.push(Output::Connect { link, address });
        link
    }

    pub fn start_store_request(&mut self, operation: Operation, request: StoreRequest) {
        let operation_id = self.start_operation(operation);
        self.push(Output::Store { operation_id, request });
    }

    pub fn start_load(&mut self, operation: Operation, request: LoadRequest) {
        let operation_id = self.start_operation(operation);
        self.push(Output::Load { operation_id, request });
    }

    pub fn allocate_operation_id(&mut self) -> OperationId {
        self.last_id += 1;
        OperationId(self.last_id)
    }

    pub fn start_operation(&mut self, operation: Operation) -> OperationId {
        let operation_id = self.allocate_operation_id();
        self.operations.insert(operation_id, operation);
        operation_id
    }

    pub fn finish_operation(&mut self, operation_id: OperationId) -> Option<Operation> {
        self.operations.remove(&operation_id)
    }

    /// Forgets the operations of the current role, so that a later role never sees their results.
    pub fn cancel_role_operations(&mut self) {
        self.operations.retain(|_, operation| !matches!(operation, Operation::Lease(_) | Operation::Lead(_)));
    }

    pub fn wake_at(&mut self, deadline: Instant) {
        self.deadline = self.deadline.min(deadline);
    }

    /// Whether `deadline` has passed. If it has not, the node wakes then.
    pub fn poll_deadline(&mut self, now: Instant, deadline: Instant) -> bool {
        if now < deadline {
            self.wake_at(deadline);
        }
        now >= deadline
    }
}
