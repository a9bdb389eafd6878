//! A node's connections to the bucket of a mirror, and to that of its second witness.
//!
//! Invariant: the node sends a bucket nothing but reads of its witness and its floor, for itself or for a peer, until those
//! have shown that its own settings resolve the setting's URL to that mirror.
use slotdb_format::ids::DatabaseId;
use slotdb_format::model::MirrorSetting;
use slotdb_format::store_proxy::BucketId;
use slotdb_format::stored::witness::WitnessLocation;
use slotdb_mirror::require_location;
use slotdb_store::{Bucket, MirrorAccess, ObjectClient, StoreRoutes};
use tokio::runtime::Handle;
use tokio::sync::OnceCell;

/// Each bucket is opened on first use, and again after a failure.
pub struct MirrorClient {
    setting: MirrorSetting,
    own_bucket: Bucket,
    access: MirrorAccess,
    routes: StoreRoutes,
    /// It runs the requests of each [`ObjectClient`].
    runtime: Handle,
    /// For each [`WitnessLocation`].
    opened: [OnceCell<OpenedBucket>; 2],
}

pub struct OpenedBucket {
    /// Requests to the mirror may go through other nodes.
    pub bucket: Bucket,
    pub client: ObjectClient,
    direct_client: ObjectClient,
    /// Set once the bucket is identified, and enforces a checksum.
    is_checked: OnceCell<()>,
}

impl MirrorClient {
    pub fn new(
        setting: MirrorSetting,
        (own_bucket, access): (Bucket, MirrorAccess),
        routes: StoreRoutes,
        runtime: Handle,
    ) -> Self {
        Self { setting, own_bucket, access, routes, runtime, opened: Default::default() }
    }

    pub fn get_mirror_id(&self) -> DatabaseId {
        self.setting.mirror_id
    }

    pub async fn open_for_writes(&self, location: WitnessLocation) -> Result<&OpenedBucket, String> {
        let opened = self.open_bucket(location).await?;
        let check_bucket = async || {
            let identification = require_location(&opened.direct_client, self.setting.mirror_id, location);
            identification.await.map_err(|error| error.to_string())?;
            opened.bucket.select_checksum().await.map_err(|error| error.to_string())
        };
        opened.is_checked.get_or_try_init(check_bucket).await.map(|()| opened)
    }

    /// For the reads of the witness, which check its ids themselves and report whether this node has access.
    pub async fn open_for_witness(&self, location: WitnessLocation) -> Result<&ObjectClient, String> {
        Ok(&self.open_bucket(location).await?.direct_client)
    }

    async fn open_bucket(&self, location: WitnessLocation) -> Result<&OpenedBucket, String> {
        let open = async || {
            let (options, access) = (self.own_bucket.get_options().clone(), self.access.clone());
            let (setting, routes) = (self.setting.clone(), self.routes.clone());
            // Loading the system's root certificates blocks for tens of milliseconds.
            let open = move || {
                let (direct, bucket) = match setting.witness_url.filter(|_| location == WitnessLocation::ThirdBucket) {
                    Some(url) => {
                        Bucket::open_witness(&options, &url, &access).map(|direct| (direct.clone(), direct))?
                    }
                    None => {
                        let direct = Bucket::open_mirror(&options, &setting.url, &access)?;
                        (direct.clone(), direct.with_routes_as(BucketId::Mirror(setting.mirror_id), &routes))
                    }
                };
                let [client, direct_client] = [&bucket, &direct].map(ObjectClient::from_bucket);
                Ok::<_, slotdb_store::BucketError>(OpenedBucket {
                    bucket,
                    client,
                    direct_client,
                    is_checked: OnceCell::new(),
                })
            };
            let opened = self.runtime.spawn_blocking(open).await.map_err(|error| error.to_string())?;
            opened.map_err(|error| error.to_string())
        };
        self.opened[location as usize].get_or_try_init(open).await
    }
}
