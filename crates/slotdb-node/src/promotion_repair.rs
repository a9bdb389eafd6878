//! Answers a mirror's requests for the repair of a segment once its primary has no leader that would: after a promotion
//! or a seal, and until the mirror's checkpoint has passed the fork.
//!
//! Both sides do so, since the old primary's nodes may stay down, and the mirror's may lack the settings of its bucket.

use std::sync::Arc;

use slotdb_backup::{read_mirror_setting, read_primary_url};
use slotdb_format::ids::DatabaseId;
use slotdb_format::log::EpochMode;
use slotdb_format::stored::witness::WitnessLocation;
use slotdb_mirror::{MirrorTail, REPAIR_POLL_INTERVAL, read_witness};
use slotdb_store::{Bucket, ObjectClient, StorageError, read_newest};

use crate::context::Context;
use crate::mirror::get_client;

/// The variable of `slotdb promote --primary-endpoint`.
const PRIMARY_ENDPOINT_VARIABLE: &str = "SLOTDB_PRIMARY_ENDPOINT";

/// For a node whose checkpoint is that of a mirror. It sends no request before the promotion.
pub async fn repair_own_bucket(context: Arc<Context>) {
    let mirror = ObjectClient::from_bucket(&context.options.bucket);
    loop {
        tokio::time::sleep(REPAIR_POLL_INTERVAL).await;
        if !context.serves_mirror()
            && !answer_request(&mirror, context.identity.database_id, open_old_primary(&context, &mirror)).await
        {
            return;
        }
    }
}

/// It sends no request before this node's database is sealed.
pub async fn repair_mirror_of_sealed_database(context: Arc<Context>) {
    let primary = ObjectClient::from_bucket(&context.options.bucket);
    let setting = loop {
        tokio::time::sleep(REPAIR_POLL_INTERVAL).await;
        if context.identity.seal.get().is_some()
            && let Ok(setting) = read_mirror_setting(&primary).await
        {
            break setting;
        }
    };
    let Some(client) = setting.map(|setting| get_client(&context, setting)) else { return };
    loop {
        if let Ok(mirror) = client.open_for_writes(WitnessLocation::Mirror).await
            && !answer_request(&mirror.client, client.get_mirror_id(), async { Ok(primary.clone()) }).await
        {
            return;
        }
        tokio::time::sleep(REPAIR_POLL_INTERVAL).await;
    }
}

/// Returns whether `mirror` may still need a value of its primary.
async fn answer_request(
    mirror: &ObjectClient,
    mirror_id: DatabaseId,
    primary: impl Future<Output = Result<ObjectClient, StorageError>>,
) -> bool {
    match read_newest(mirror).await.map(|newest| newest.record.cursor.get_role().mode) {
        Ok(EpochMode::Copy) => {}
        result => return result.is_err(),
    }
    if let Err(error) = (MirrorTail { mirror, mirror_id, end: None }).answer_repair_request(primary).await {
        tracing::warn!(%error, "cannot replace the lost segments of the mirror from its old primary");
    }
    true
}

/// Fails unless the URL that `mirror add` has recorded leads to the primary of `mirror`. The repair only reads it.
async fn open_old_primary(context: &Context, mirror: &ObjectClient) -> Result<ObjectClient, StorageError> {
    let (url, witness) = futures::try_join!(read_primary_url(mirror), read_witness(mirror))?;
    let create_error = |cause: String| {
        StorageError::InvalidArgument(format!(
            "{cause}; start a node of the old primary, or run `slotdb promote --primary`"
        ))
    };
    let Some((url, (witness, _))) = url.zip(witness) else {
        return Err(create_error("the mirror does not record its primary".to_owned()));
    };
    let endpoint = std::env::var(PRIMARY_ENDPOINT_VARIABLE).ok().filter(|endpoint| !endpoint.is_empty());
    let bucket = Bucket::open_primary(context.options.bucket.get_options(), &url, &endpoint);
    let bucket = bucket.map_err(|error| create_error(error.to_string()))?;
    match bucket.read_database_id().await.map_err(|error| create_error(error.to_string()))? {
        Some(id) if id == witness.primary_id => Ok(ObjectClient::from_bucket(&bucket)),
        _ => Err(create_error(format!("{url} does not hold database {}", witness.primary_id))),
    }
}
