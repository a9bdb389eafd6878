//! Keeps a caller to one database, although a load balancer selects its node.

use axum::http::{HeaderMap, HeaderName};
use slotdb::{DatabaseId, Error, RefusalReason};
use slotdb_node::{NetError, NodeHandle};

use crate::error::ApiError;

/// In a request, the database that the caller expects.
const DATABASE_ID: HeaderName = HeaderName::from_static("slotdb-database-id");

/// Fails if `headers` name a database that `node` neither has nor continues.
pub fn check_expected_database(node: &NodeHandle, headers: &HeaderMap) -> Result<(), ApiError> {
    let database_id = node.get_database_id();
    for value in headers.get_all(DATABASE_ID) {
        let expected_id = String::from_utf8_lossy(value.as_bytes()).parse::<DatabaseId>();
        let expected_id =
            expected_id.map_err(|error| ApiError::for_invalid_input(format!("{DATABASE_ID}: {error}")))?;
        if !node.serves_database(expected_id) {
            let message =
                format!("the node serves a different database, {database_id}, than the expected {expected_id}");
            return Err(Error::from(RefusalReason::WrongDatabase(message)).into());
        }
    }
    Ok(())
}

/// Fails while `node` refuses clients. The server's own client may have connected before that.
pub fn check_serving(node: &NodeHandle) -> Result<(), ApiError> {
    node.check_serving().map_err(|error| match error {
        NetError::Sealed(seal) => Error::from(RefusalReason::Sealed(seal.to_string())).into(),
        error => Error::from(RefusalReason::WrongDatabase(error.to_string())).into(),
    })
}
