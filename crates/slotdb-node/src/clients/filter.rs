//! The last check of a connection's responses.

use slotdb_format::wire::{ClientResponse, EncodedResponse};

pub enum FilterResult {
    Send,
    Replace(Box<ClientResponse>),
    /// The filter sends the response, or a refusal, later.
    Defer,
}

/// It is called under the lock of the connection's output.
pub trait ResponseFilter: Send + Sync {
    fn check_response(&self, response: &ClientResponse) -> FilterResult;

    fn check_encoded_response(&self, response: &EncodedResponse) -> FilterResult;
}
