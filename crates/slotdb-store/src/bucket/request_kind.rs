//! The list of every kind of request that slotdb sends to a store.
//!
//! The transport refuses a request of any other kind, and the probe has a check for each. A new kind of request
//! therefore does not work until start-up tries it.

use object_store::client::HttpRequest;

/// With these, `object_store` sends multipart uploads, copies, listings by directory and reads of a version.
const UNLISTED_PARAMETERS: [&str; 5] = ["uploads", "uploadId", "delimiter", "versionId", "generation"];
const UNLISTED_HEADERS: [&str; 5] =
    ["x-amz-copy-source", "x-goog-copy-source", "x-ms-copy-source", "if-modified-since", "if-unmodified-since"];

macro_rules! define_request_kinds {
    ($($kind:ident: $description:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(super) enum RequestKind {
            $($kind,)*
        }

        impl RequestKind {
            pub const ALL: &[Self] = &[$(Self::$kind,)*];

            pub fn get_description(self) -> &'static str {
                match self {
                    $(Self::$kind => $description,)*
                }
            }
        }
    };
}

define_request_kinds! {
    Create: "create-only PUT (If-None-Match)",
    Replace: "conditional PUT (If-Match)",
    Overwrite: "unconditional PUT",
    Get: "GET",
    GetRange: "GET of a range",
    Head: "HEAD",
    Delete: "DELETE",
    BulkDelete: "bulk delete",
    List: "LIST",
    ListAfter: "LIST from a key",
    ListNextPage: "LIST of a further page",
    CreateSession: "CreateSession",
}

impl RequestKind {
    /// `None` for a request that is not in the list.
    pub fn from_request(request: &HttpRequest) -> Option<Self> {
        let get_header = |name: &str| request.headers().get(name);
        let has_parameter = |name: &str| get_parameter(request, name).is_some();
        if UNLISTED_PARAMETERS.into_iter().any(has_parameter)
            || UNLISTED_HEADERS.into_iter().any(|name| get_header(name).is_some())
        {
            return None;
        }
        let generation = get_header("x-goog-if-generation-match");
        let is_create = get_header("if-none-match").is_some() || generation.is_some_and(|value| value == "0");
        let is_conditional = is_create || get_header("if-match").is_some() || generation.is_some();
        Some(match (request.method().as_str(), get_parameter(request, "comp")) {
            ("PUT", None) if is_create => Self::Create,
            ("PUT", None) if is_conditional => Self::Replace,
            ("PUT", None) => Self::Overwrite,
            _ if is_conditional => return None,
            ("GET", operation) if operation == Some("list") || has_parameter("list-type") => {
                if has_parameter("continuation-token") || has_parameter("marker") {
                    Self::ListNextPage
                } else if has_parameter("start-after") || has_parameter("startFrom") {
                    Self::ListAfter
                } else {
                    Self::List
                }
            }
            ("GET", None) if has_parameter("session") => Self::CreateSession,
            ("GET", None) if get_header("range").is_some() => Self::GetRange,
            ("GET", None) => Self::Get,
            ("HEAD", None) => Self::Head,
            ("DELETE", None) => Self::Delete,
            ("POST", Some("batch")) => Self::BulkDelete,
            ("POST", None) if has_parameter("delete") || request.uri().path().contains("/batch/") => Self::BulkDelete,
            _ => return None,
        })
    }

    pub fn is_put(self) -> bool {
        matches!(self, Self::Create | Self::Replace | Self::Overwrite)
    }

    pub fn is_listing(self) -> bool {
        matches!(self, Self::List | Self::ListAfter | Self::ListNextPage)
    }

    /// Whether a zonal bucket gets it. Its objects never change, and a directory bucket cannot list from a key.
    pub fn is_zonal(self) -> bool {
        !matches!(self, Self::Replace | Self::Overwrite | Self::ListAfter)
    }
}

/// The value is empty for a parameter without one.
pub(super) fn get_parameter<'a>(request: &'a HttpRequest, name: &str) -> Option<&'a str> {
    let pairs = request.uri().query()?.split('&').map(|pair| pair.split_once('=').unwrap_or((pair, "")));
    pairs.filter(|(key, _)| *key == name).map(|(_, value)| value).next()
}
