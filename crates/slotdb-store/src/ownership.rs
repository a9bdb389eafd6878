//! Keeps a node from acting on a later database in its prefix, such as a mirror that was removed, deleted and added again.

use bytes::Bytes;
use futures::Stream;
use slotdb_checkpoint::{CheckpointBucket, ListedObject, StorageError};
use slotdb_format::store::{PutCondition, StoredObject};
use tokio_util::sync::CancellationToken;

use crate::ObjectClient;
use crate::bucket::DATABASE_OBJECT;

/// As its [`ObjectClient`], but each PUT and deletion first shows that the prefix still holds the same database. Every
/// object that the caller has listed before is then that database's.
#[derive(Clone)]
pub(crate) struct OwnedPrefix {
    pub client: ObjectClient,
    /// The object `database` when the node opened the prefix.
    database_object: Option<Bytes>,
    /// Cancelled once the prefix has shown another database.
    pub replacement: CancellationToken,
}

impl OwnedPrefix {
    pub async fn open(client: ObjectClient) -> Result<Self, StorageError> {
        let database_object = read_database_object(&client).await?;
        Ok(Self { client, database_object, replacement: CancellationToken::new() })
    }

    /// A missing object `database` fails too, since an unfinished copy has none.
    pub async fn require_ownership(&self) -> Result<(), StorageError> {
        match read_database_object(&self.client).await? {
            object if object == self.database_object => Ok(()),
            None => Err(StorageError::Missing { path: DATABASE_OBJECT.to_owned() }),
            Some(_) => {
                self.replacement.cancel();
                Err(StorageError::InvalidArgument("the prefix holds another database".to_owned()))
            }
        }
    }
}

async fn read_database_object(client: &ObjectClient) -> Result<Option<Bytes>, StorageError> {
    Ok(client.get_object(DATABASE_OBJECT).await?.map(|object| object.bytes))
}

impl CheckpointBucket for OwnedPrefix {
    async fn get_object(&self, path: &str) -> Result<Option<StoredObject>, StorageError> {
        self.client.get_object(path).await
    }

    async fn put_object(&self, path: &str, bytes: Bytes, condition: PutCondition) -> Result<(), StorageError> {
        self.require_ownership().await?;
        self.client.put_object(path, bytes, condition).await
    }

    fn list_objects(
        &self,
        directory: &str,
        start_after: Option<String>,
    ) -> impl Stream<Item = Result<ListedObject, StorageError>> {
        self.client.list_objects(directory, start_after)
    }

    async fn delete_objects(&self, paths: Vec<String>) -> Result<(), StorageError> {
        self.require_ownership().await?;
        self.client.delete_objects(paths).await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use slotdb_checkpoint::{CheckpointRecord, Collector, publish_record};
    use slotdb_format::ids::CheckpointNumber;

    use super::*;

    #[tokio::test]
    async fn paused_collection_deletes_nothing_of_a_later_database() {
        let client = ObjectClient::new(Arc::new(object_store::memory::InMemory::new()));
        let put_object = async |path: &str, text: &'static str| {
            client.put_object(path, text.into(), PutCondition::Overwrite).await.unwrap()
        };
        put_object(DATABASE_OBJECT, "first").await;
        let prefix = OwnedPrefix::open(client.clone()).await.unwrap();
        let record = CheckpointRecord { number: CheckpointNumber(9), ..Default::default() };
        let publication = publish_record(&client, record, PutCondition::CreateOnly).await.unwrap().unwrap();
        let path = slotdb_checkpoint::get_checkpoint_path(CheckpointNumber(3));

        for (database_object, is_deleted, is_replaced) in
            [(Some("first"), true, false), (None, false, false), (Some("second"), false, true)]
        {
            match database_object {
                Some(text) => put_object(DATABASE_OBJECT, text).await,
                None => client.delete_objects(vec![DATABASE_OBJECT.to_owned()]).await.unwrap(),
            }
            put_object(&path, "checkpoint").await;
            let result = Collector::default().collect_garbage(&prefix, &publication).await;
            assert_eq!(result.is_ok(), is_deleted, "{result:?}");
            assert_eq!(client.get_object(&path).await.unwrap().is_none(), is_deleted);
            assert_eq!(prefix.replacement.is_cancelled(), is_replaced);
        }
    }
}
