//! Runs the steps of a takeover in a process that is no node.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use slotdb_checkpoint::{CheckpointBucket, StorageError};
use slotdb_format::ids::{NodeId, SlotNumber};
use slotdb_format::store::{StoreRequest, StoreResponse};
use slotdb_format::time::Instant;
use slotdb_log::{Candidacy, Epoch, EpochEvent, HedgeDelays, LogTail, SlotPolicy, Takeover, TakeoverEvent};

use slotdb_store::ObjectClient;
use slotdb_store::RETRY_TIMEOUT;

/// Takes over with an epoch that has no zonal buckets and writes nothing. Its claim carries the zonal commits of its
/// predecessor. Returns `false` if another process took over first, or if the floor has passed `tail`.
pub(crate) async fn claim_regional_epoch(client: &ObjectClient, tail: &mut LogTail) -> Result<bool, StorageError> {
    let origin = tokio::time::Instant::now();
    let get_now = || Instant(0) + origin.elapsed();
    let candidacy = Candidacy {
        node_id: NodeId(rand::random()),
        policy: SlotPolicy { window: 1, ..SlotPolicy::default() },
        started_below: tail.get_end_slot(),
        is_leader_alive: true,
        ..Candidacy::default()
    };
    let (mut epoch, mut requests) = (Epoch::new(tail, candidacy), FuturesUnordered::new());
    // A failure of the regional bucket ends the call, so only zonal buckets can leave it without an answer.
    let mut answered_at = origin;
    while answered_at.elapsed() < RETRY_TIMEOUT {
        while tail.poll_committed()?.is_some() {}
        // A timeout inside `poll_request` can complete the scan, so the claim is checked after each call.
        loop {
            if epoch.is_claim_due(tail) {
                epoch.send_claim(get_now(), tail)?;
            }
            match epoch.poll_request(get_now(), tail, HedgeDelays::default()) {
                Some((tag, request)) => requests.push(async move { (tag, execute_request(client, request).await) }),
                None if epoch.is_claim_due(tail) => {}
                None => break,
            }
        }
        let retry_delay = (epoch.get_deadline() - get_now()).min(RETRY_TIMEOUT.saturating_sub(answered_at.elapsed()));
        tokio::select! {
            biased;
            Some((tag, response)) = requests.next() => {
                let response = response?;
                if response != StoreResponse::Failed {
                    answered_at = tokio::time::Instant::now();
                }
                match epoch.handle_response(get_now(), tail, tag, response)? {
                    Some(EpochEvent::Active) => {
                        while tail.poll_committed()?.is_some() {}
                        return Ok(true);
                    }
                    Some(EpochEvent::Ended(_)) => return Ok(false),
                    Some(EpochEvent::ClaimVoid) | None => {}
                }
            }
            () = tokio::time::sleep(retry_delay) => {}
        }
    }
    let timeout_s = RETRY_TIMEOUT.as_secs();
    Err(StorageError::Unavailable(format!("two of the zonal buckets have accepted no write in {timeout_s} s")))
}

/// Ends the current epoch, drains `tail` and returns the slot for a claim, or `None` if the floor has passed `tail`.
pub(crate) async fn fence_log(client: &ObjectClient, tail: &mut LogTail) -> Result<Option<SlotNumber>, StorageError> {
    let origin = tokio::time::Instant::now();
    let get_now = || Instant(0) + origin.elapsed();
    let mut takeover = Takeover::new(tail, tail.get_end_slot(), 0);
    let mut requests = FuturesUnordered::new();
    loop {
        while tail.poll_committed()?.is_some() {}
        while let Some((tag, request)) = takeover.poll_request(get_now(), tail, HedgeDelays::default()) {
            requests.push(async move { (tag, execute_request(client, request).await) });
        }
        let retry_delay = (takeover.get_deadline() - get_now()).min(RETRY_TIMEOUT);
        tokio::select! {
            biased;
            Some((tag, response)) = requests.next() => match takeover.handle_response(get_now(), tail, tag, response?)? {
                Some(TakeoverEvent::Fenced { claim_slot }) => {
                    while tail.poll_committed()?.is_some() {}
                    return Ok(Some(claim_slot));
                }
                Some(TakeoverEvent::BelowFloor) => return Ok(None),
                None => {}
            },
            () = tokio::time::sleep(retry_delay) => {}
        }
    }
}

pub(crate) async fn execute_request(
    client: &ObjectClient,
    request: StoreRequest,
) -> Result<StoreResponse, StorageError> {
    Ok(match request {
        _ if request.get_zonal_bucket_id().is_some() => client.execute_zonal_request(request).await,
        StoreRequest::Put { name, chunks, condition } => {
            match client.put_object(&name.to_string(), chunks.concat().into(), condition).await {
                Err(StorageError::ConditionFailed { .. }) => StoreResponse::ConditionFailed,
                result => result.map(|()| StoreResponse::Done)?,
            }
        }
        StoreRequest::Get(name) => {
            client.get_object(&name.to_string()).await?.map_or(StoreResponse::NotFound, StoreResponse::Found)
        }
        request => unreachable!("a takeover issues only PUTs and GETs, not {request:?}"),
    })
}
