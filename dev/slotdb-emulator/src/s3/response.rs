//! Response bodies, XML documents and date formats.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use http_body_util::{Either, Full};
use hyper::StatusCode;
use hyper::body::{Body, Frame, SizeHint};
use hyper::header::{CONTENT_TYPE, HeaderValue};
use tokio::task::JoinHandle;

use crate::storage::Content;

const FILE_CHUNK_BYTES: u64 = 1 << 20;

pub type ResponseBody = Either<Full<Bytes>, FileBody>;
pub type Response = hyper::Response<ResponseBody>;

pub fn create_response(status: StatusCode, content_type: &'static str, text: String) -> Response {
    let mut response = create_empty_response(status);
    *response.body_mut() = Either::Left(Full::from(text));
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

pub fn create_empty_response(status: StatusCode) -> Response {
    let mut response = Response::new(Either::Left(Full::default()));
    *response.status_mut() = status;
    response
}

/// Blocks on a read if `content` is a file and `range` fits in one chunk.
pub fn create_content_body(content: Content, range: Range<u64>) -> io::Result<ResponseBody> {
    Ok(match content {
        Content::Memory(bytes) => Either::Left(Full::new(bytes.slice(range.start as usize..range.end as usize))),
        Content::File(file) if range.end - range.start <= FILE_CHUNK_BYTES => {
            Either::Left(Full::new(read_chunk(&file, range)?))
        }
        Content::File(file) => Either::Right(FileBody { file: Arc::new(file), remaining: range, pending_read: None }),
    })
}

pub fn format_http_date(time_ms: u64) -> HeaderValue {
    let text = httpdate::fmt_http_date(UNIX_EPOCH + Duration::from_millis(time_ms));
    HeaderValue::try_from(text).expect("an HTTP date is ASCII")
}

pub fn format_iso_date(time_seconds: u64) -> String {
    chrono::DateTime::from_timestamp(time_seconds as i64, 0)
        .unwrap_or_default()
        .to_rfc3339_opts(chrono::SecondsFormat::Millis, true)
}

/// Streams a range of a file with one chunk in memory at a time.
pub struct FileBody {
    file: Arc<File>,
    remaining: Range<u64>,
    pending_read: Option<JoinHandle<io::Result<Bytes>>>,
}

impl Body for FileBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let Self { file, remaining, pending_read } = self.get_mut();
        if remaining.is_empty() {
            return Poll::Ready(None);
        }
        let read = pending_read.get_or_insert_with(|| {
            let (file, range) = (file.clone(), remaining.clone());
            tokio::task::spawn_blocking(move || read_chunk(&file, range))
        });
        let result = ready!(Pin::new(read).poll(context));
        *pending_read = None;
        let chunk = result??;
        remaining.start += chunk.len() as u64;
        Poll::Ready(Some(Ok(Frame::data(chunk))))
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.remaining.end - self.remaining.start)
    }
}

/// Reads the first chunk of `range`.
fn read_chunk(file: &File, range: Range<u64>) -> io::Result<Bytes> {
    let mut chunk = vec![0; (range.end - range.start).min(FILE_CHUNK_BYTES) as usize];
    file.read_exact_at(&mut chunk, range.start)?;
    Ok(chunk.into())
}

/// An XML response under construction. All text is escaped.
pub struct XmlDocument {
    root_name: &'static str,
    text: String,
}

impl XmlDocument {
    pub fn new(root_name: &'static str) -> Self {
        Self { root_name, text: format!("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<{root_name}>") }
    }

    pub fn add_text(&mut self, name: &str, text: &str) -> &mut Self {
        self.add_element(name, |document| document.text.push_str(&quick_xml::escape::escape(text)))
    }

    pub fn add_element(&mut self, name: &str, add_children: impl FnOnce(&mut Self)) -> &mut Self {
        self.text.extend(["<", name, ">"]);
        add_children(self);
        self.text.extend(["</", name, ">"]);
        self
    }

    pub fn into_response(mut self) -> Response {
        self.text.extend(["</", self.root_name, ">"]);
        create_response(StatusCode::OK, "application/xml", self.text)
    }
}
