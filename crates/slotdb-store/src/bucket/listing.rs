//! Listings, page by page, and without the keys that are no `object_store` paths.

use futures::{FutureExt, TryStreamExt};
use object_store::ObjectMeta;
use object_store::client::{HttpError, HttpResponse};
use object_store::path::Path;
use slotdb_format::store::MAX_LISTED_INBOX_OBJECTS;

use super::direct_store::DirectStore;
use super::page_source::Page;
use super::responses::find_element_text;
use super::{Bucket, BucketError};

/// The element of an object and that of its key, in a listing of S3 or Google Cloud Storage and in one of Azure.
const OBJECT_ELEMENTS: [(&str, &str); 2] = [("Contents", "Key"), ("Blob", "Name")];

impl Bucket {
    /// One attempt for each page. Objects that `parse_object` skips do not count toward `MAX_LISTED_INBOX_OBJECTS`,
    /// so a shorter result is complete.
    pub(super) async fn list_directory<T>(
        &self,
        directory: &str,
        start_after: Option<&Path>,
        parse_object: impl Fn(ObjectMeta) -> Option<T>,
    ) -> Result<Vec<T>, BucketError> {
        let (mut names, mut page_token) = (Vec::new(), None);
        loop {
            let page = self.list_page(directory, start_after, page_token, None).await?;
            names.extend(page.objects.into_iter().filter_map(&parse_object));
            page_token = page.next_token;
            if page_token.is_none() || names.len() >= MAX_LISTED_INBOX_OBJECTS {
                names.truncate(MAX_LISTED_INBOX_OBJECTS);
                return Ok(names);
            }
        }
    }

    /// One attempt. A store may ignore `start_after` and `max_keys`.
    pub(super) async fn list_page(
        &self,
        directory: &str,
        start_after: Option<&Path>,
        page_token: Option<String>,
        max_keys: Option<usize>,
    ) -> Result<Page, BucketError> {
        let directory = Path::from(directory);
        let Some([DirectStore { page_source, .. }, _]) = &self.direct_stores else {
            return Ok(Page { objects: self.log_store.list(Some(&directory)).try_collect().await?, next_token: None });
        };
        let page = match self.routed_log_store.as_ref().filter(|_| max_keys.is_none()) {
            Some(store) => store.list_page(&directory, start_after, page_token.clone()).boxed(),
            None => page_source.list_page(&directory, start_after, page_token.clone(), max_keys).boxed(),
        };
        let page = self.limit_duration(&directory, 0, page).await??;
        if page.next_token.is_some() && page.next_token == page_token {
            return Err(BucketError::WrongAnswer("a page of a listing names itself as the next page"));
        }
        Ok(page)
    }
}

/// Removes the objects that slotdb cannot have written and cannot address. `object_store` fails a whole page for a key
/// with `//`, a segment `..` or a control character, and takes the key `a/` for `a`.
pub(super) async fn omit_foreign_keys(response: HttpResponse) -> Result<HttpResponse, HttpError> {
    if !response.status().is_success() {
        return Ok(response);
    }
    let (parts, body) = response.into_parts();
    let mut text = String::from_utf8_lossy(&body.bytes().await?).into_owned();
    for (object_element, key_element) in OBJECT_ELEMENTS {
        // The store escapes `<` in keys, so each tag is an element.
        let (start_tag, end_tag) = (format!("<{object_element}>"), format!("</{object_element}>"));
        text = String::from_iter(text.split_inclusive(&end_tag).map(|part| match part.split_once(&start_tag) {
            Some((before, object)) if find_element_text(object, key_element).is_some_and(is_foreign_key) => before,
            _ => part,
        }));
    }
    Ok(HttpResponse::from_parts(parts, text.into()))
}

fn is_foreign_key(escaped_key: &str) -> bool {
    !quick_xml::escape::unescape(escaped_key).is_ok_and(|key| Path::parse(&key).is_ok_and(|path| path.as_ref() == key))
}
