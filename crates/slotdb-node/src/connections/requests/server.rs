//! The side of a request connection that runs a handler for each request.

use bytes::Bytes;
use slotdb_cluster::wire::requests::{PeerError, PeerRequest, PeerResponse, PeerResult};
use slotdb_format::codec::{decode_shared, encode_value};
use slotdb_format::collections::HashMap;
use slotdb_net::{Connection, NetError};
use tokio::task::{AbortHandle, JoinSet};

use super::frames::{MessageJoiner, MessageSender, RequestFrame, encode_message};
use super::{MAX_OUTSTANDING_BYTES, MAX_OUTSTANDING_REQUESTS};

/// Runs until the connection fails or closes, which cancels its handlers.
pub async fn serve_requests<F: Future<Output = PeerResponse> + Send + 'static>(
    Connection { mut reader, writer, .. }: Connection,
    handle_request: impl Fn(PeerRequest) -> F,
) -> Result<(), NetError> {
    let (mut output, mut joiner) = (MessageSender::new(writer), MessageJoiner::default());
    let mut handlers = JoinSet::new();
    // The handler and the size of each unanswered request, and the sum of those sizes.
    let (mut running, mut running_bytes) = (HashMap::<u64, (AbortHandle, usize)>::default(), 0);
    while !output.is_overflowing() {
        tokio::select! {
            frame = reader.read_message() => match frame? {
                RequestFrame::Part { request_id, remaining_bytes, bytes } => {
                    let Some(bytes) = joiner.add_part(request_id, remaining_bytes, bytes)? else { continue };
                    if running.len() >= MAX_OUTSTANDING_REQUESTS || running_bytes + bytes.len() > MAX_OUTSTANDING_BYTES {
                        output.add_message(request_id, encode_error(PeerError::Overloaded));
                    } else if let Ok(request) = decode_shared(&bytes) {
                        let response = handle_request(request);
                        let handler = handlers.spawn(async move {
                            (request_id, encode_message(&PeerResult::Ok(response.await)).unwrap_or_else(encode_error))
                        });
                        running_bytes += bytes.len();
                        running.insert(request_id, (handler, bytes.len()));
                    } else {
                        output.add_message(request_id, encode_error(PeerError::Unsupported));
                    }
                }
                RequestFrame::Cancel { request_id } => match running.remove(&request_id) {
                    Some((handler, size_bytes)) => {
                        handler.abort();
                        running_bytes -= size_bytes;
                    }
                    None => {
                        joiner.remove_message(request_id);
                        output.remove_message(request_id);
                    }
                },
            },
            Some(result) = handlers.join_next() => match result {
                Ok((request_id, response)) => {
                    let Some((_, size_bytes)) = running.remove(&request_id) else { continue };
                    running_bytes -= size_bytes;
                    let is_full = output.get_unsent_bytes() + response.len() > MAX_OUTSTANDING_BYTES;
                    output.add_message(request_id, if is_full { encode_error(PeerError::Overloaded) } else { response });
                }
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                Err(_) => {}
            },
            result = output.send_parts(), if output.has_output() => result?,
        }
    }
    Err(std::io::Error::other("the node does not read its responses").into())
}

fn encode_error(error: PeerError) -> Bytes {
    encode_value(&PeerResult::Err(error)).into()
}
