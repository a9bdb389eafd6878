use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use slotdb_cluster::wire::requests::{
    MAX_PEER_MESSAGE_BYTES, PEER_SILENCE_TIMEOUT, PeerError, PeerRequest, PeerResponse,
};
use slotdb_net::Connection;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::client::{Channel, send_requests};
use super::frames::MessageJoiner;
use super::{MAX_OUTSTANDING_REQUESTS, serve_requests};

const HANDLER_PERMITS: u32 = 1 << 20;

/// The server echoes a request, but never answers a job. Each running handler holds one of the permits.
fn connect_channel() -> (Channel, Arc<Semaphore>, AbortOnDropHandle<impl Sized>) {
    let ((client_end, server_end), (channel, commands)) = (tokio::io::duplex(4096), Channel::new());
    let permits = Arc::new(Semaphore::new(HANDLER_PERMITS as usize));
    let handler_permits = permits.clone();
    let server = serve_requests(Connection::from_stream(server_end), move |request| {
        let permit = handler_permits.clone().try_acquire_owned();
        async move {
            let _permit = permit;
            match request {
                PeerRequest::Echo(bytes) => PeerResponse::Echo(bytes),
                _ => std::future::pending().await,
            }
        }
    });
    tokio::spawn(send_requests(Connection::from_stream(client_end), commands));
    (channel, permits, AbortOnDropHandle::new(tokio::spawn(server)))
}

async fn echo_bytes(channel: &Channel, size_bytes: usize) -> Result<(), PeerError> {
    let bytes = Bytes::from_iter((0..size_bytes).map(|index| (index % 251) as u8));
    let response = channel.send_request(PeerRequest::Echo(bytes.clone())).await?;
    assert!(response == PeerResponse::Echo(bytes), "the response to {size_bytes} bytes differs");
    Ok(())
}

async fn send_endless_job(channel: &Channel) -> Result<(), PeerError> {
    channel.send_request(PeerRequest::Job(Bytes::new())).await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn silent_peer_fails_the_requests_although_each_is_cancelled_before_the_timeout() {
    for request_timeout in [PEER_SILENCE_TIMEOUT * 5 / 4, PEER_SILENCE_TIMEOUT / 20] {
        let ((client_end, _server_end), (channel, commands)) = (tokio::io::duplex(4096), Channel::new());
        tokio::spawn(send_requests(Connection::from_stream(client_end), commands));
        let wait_for_failure = async {
            loop {
                if let Ok(result) = timeout(request_timeout, echo_bytes(&channel, 1)).await {
                    return result;
                }
            }
        };
        assert_eq!(timeout(PEER_SILENCE_TIMEOUT * 5 / 4, wait_for_failure).await, Ok(Err(PeerError::Unreachable)));
    }
}

#[tokio::test(start_paused = true)]
async fn connection_outlasts_a_slow_handler_and_an_idle_period() {
    let (channel, _, _server) = connect_channel();
    assert!(timeout(PEER_SILENCE_TIMEOUT * 10, send_endless_job(&channel)).await.is_err());
    tokio::time::sleep(PEER_SILENCE_TIMEOUT * 10).await;
    assert_eq!(echo_bytes(&channel, 1).await, Ok(()));
}

#[tokio::test]
async fn small_request_overtakes_a_large_one() {
    let (channel, _, _server) = connect_channel();
    let mut large = std::pin::pin!(echo_bytes(&channel, 8 << 20));
    tokio::select! {
        biased;
        _ = &mut large => panic!("the large request ended first"),
        result = echo_bytes(&channel, 10) => result.unwrap(),
    }
    large.await.unwrap();
}

#[tokio::test]
async fn requests_past_the_limit_are_refused_until_dropping_them_cancels_their_handlers() {
    let (channel, permits, _server) = connect_channel();
    let mut requests = Vec::from_iter((0..MAX_OUTSTANDING_REQUESTS).map(|_| send_endless_job(&channel).boxed()));
    assert!(requests.iter_mut().all(|request| request.now_or_never().is_none()));
    assert_eq!(echo_bytes(&channel, 1).await, Err(PeerError::Overloaded));
    while permits.available_permits() > HANDLER_PERMITS as usize - MAX_OUTSTANDING_REQUESTS {
        tokio::task::yield_now().await;
    }
    drop(requests);
    drop(permits.acquire_many(HANDLER_PERMITS).await);
    assert_eq!(echo_bytes(&channel, 1).await, Ok(()));
}

#[tokio::test]
async fn closed_connection_fails_its_requests() {
    let (channel, _, server) = connect_channel();
    let (result, ()) = tokio::join!(send_endless_job(&channel), async { drop(server) });
    assert_eq!([result, echo_bytes(&channel, 1).await], [Err(PeerError::Unreachable); 2]);
}

#[tokio::test]
async fn message_past_the_size_limit_is_refused_by_both_sides() {
    let request = PeerRequest::Echo(vec![0; MAX_PEER_MESSAGE_BYTES].into());
    assert_eq!(Channel::new().0.send_request(request).await, Err(PeerError::TooLarge));
    for remaining_bytes in [MAX_PEER_MESSAGE_BYTES, usize::MAX] {
        assert!(MessageJoiner::default().add_part(0, remaining_bytes, Bytes::from_static(b"a")).is_err());
    }
}
