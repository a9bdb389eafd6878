//! One page of a listing.

use std::sync::Arc;

use object_store::ObjectMeta;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;

/// A client without its prefix. `PrefixStore` lists only as one stream, in which an empty page is not visible.
pub(super) struct PageSource {
    pub store: Arc<dyn PaginatedListStore>,
    pub prefix: Path,
}

pub(super) struct Page {
    pub objects: Vec<ObjectMeta>,
    pub next_token: Option<String>,
}

impl PageSource {
    pub async fn list_page(
        &self,
        directory: &Path,
        start_after: Option<&Path>,
        page_token: Option<String>,
        max_keys: Option<usize>,
    ) -> object_store::Result<Page> {
        let Self { store, prefix } = self;
        let add_prefix = |path: &Path| Path::from_iter(prefix.parts().chain(path.parts())).to_string();
        let (offset, key_prefix) = (start_after.map(add_prefix), add_prefix(directory) + "/");
        let options = PaginatedListOptions { offset, page_token, max_keys, ..Default::default() };
        let page = store.list_paginated(Some(&key_prefix), options).await?;
        let objects = page.result.objects.into_iter().filter_map(|object| {
            let location = Path::from_iter(object.location.prefix_match(prefix)?);
            Some(ObjectMeta { location, ..object })
        });
        Ok(Page { objects: objects.collect(), next_token: page.page_token.filter(|token| !token.is_empty()) })
    }
}
