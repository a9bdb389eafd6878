//! The last check of a connection's responses.

use futures::future::BoxFuture;
use slotdb_cluster::RepeatedVerdict;
use slotdb_format::wire::{ClientResponse, EncodedResponse, RequestError};

pub enum FilterResult {
    Send,
    Replace(Box<ClientResponse>),
    /// The filter sends the response, or a refusal, later.
    Defer,
}

/// Except for `check_repeat`, it is called under the lock of the connection's output.
pub trait ResponseFilter: Send + Sync {
    fn check_response(&self, response: &ClientResponse) -> FilterResult;

    fn check_encoded_response(&self, response: &EncodedResponse) -> FilterResult;

    /// What is sent in place of a repeated verdict, before `check_response`. An error says that it cannot be checked now.
    fn check_repeat(
        &self,
        response: ClientResponse,
        repeat: RepeatedVerdict,
    ) -> BoxFuture<'_, Result<ClientResponse, RequestError>>;
}
