//! Executes a parsed request against the storage, without latency or faults. Calls may block.

use hyper::StatusCode;
use hyper::header::{ETAG, HeaderValue};
use serde::Deserialize;

use super::error::S3Error;
use super::request::{COPY_SOURCE_HEADER, S3Request, parse_path};
use super::response::{Response, XmlDocument, create_empty_response, format_iso_date};
use super::{checksum, list, read, session};
use crate::Operation;
use crate::storage::multipart::UploadKey;
use crate::storage::{StagedBody, Storage, StoredHeaders};

const MAX_PART_NUMBER: u32 = 10_000;

pub fn execute_request(storage: &Storage, request: S3Request) -> Result<Response, S3Error> {
    session::check_token(storage, &request)?;
    if !matches!(request.operation, Operation::Get | Operation::Head | Operation::List) {
        checksum::verify_checksums(&request)?;
    }
    let path = request.resolve_path(&request.key);
    match request.operation {
        Operation::CreateSession => session::create_session(storage, &request),
        Operation::Get | Operation::Head => read::read_object(storage, &request, &path),
        Operation::List => list::list_objects(storage, &request, &path),
        Operation::Put => {
            let condition = request.parse_write_condition()?;
            let body = storage.stage_bytes(request.body.clone())?;
            let metadata = storage.commit_object(path, body, request.get_stored_headers(), &condition)?;
            create_etag_response(&metadata.etag)
        }
        Operation::Copy => copy_object(storage, &request, path),
        Operation::Delete => {
            if request.get_header("if-match").is_some() {
                return Err(S3Error::create_not_implemented("conditional DELETE"));
            }
            storage.delete_object(&path)?;
            Ok(create_empty_response(StatusCode::NO_CONTENT))
        }
        Operation::BulkDelete => delete_objects(storage, &request),
        Operation::CreateMultipart => {
            let upload_id = storage.create_upload(path, request.get_stored_headers())?;
            Ok(create_upload_response("InitiateMultipartUploadResult", &request, ("UploadId", &upload_id)))
        }
        Operation::UploadPart => upload_part(storage, &request, &get_upload_key(&request, path)),
        Operation::CompleteMultipart => complete_upload(storage, &request, &get_upload_key(&request, path)),
        Operation::AbortMultipart => {
            storage.abort_upload(&get_upload_key(&request, path))?;
            Ok(create_empty_response(StatusCode::NO_CONTENT))
        }
    }
}

fn copy_object(storage: &Storage, request: &S3Request, path: String) -> Result<Response, S3Error> {
    let condition = request.parse_write_condition()?;
    let (body, mut headers) = stage_copy_source(storage, request)?;
    if request.get_header("x-amz-metadata-directive") == Some("REPLACE") {
        headers = request.get_stored_headers();
    }
    let metadata = storage.commit_object(path, body, headers, &condition)?;
    Ok(create_copy_response("CopyObjectResult", &metadata.etag, metadata.modified_seconds))
}

fn delete_objects(storage: &Storage, request: &S3Request) -> Result<Response, S3Error> {
    let mut document = XmlDocument::new("DeleteResult");
    for key in &request.bulk_delete_keys {
        storage.delete_object(&request.resolve_path(key))?;
        document.add_element("Deleted", |element| {
            element.add_text("Key", key);
        });
    }
    Ok(document.into_response())
}

fn upload_part(storage: &Storage, request: &S3Request, key: &UploadKey) -> Result<Response, S3Error> {
    let text = request.get_parameter("partNumber").unwrap_or_default();
    let part_number = text.parse().ok().filter(|number| (1..=MAX_PART_NUMBER).contains(number)).ok_or_else(|| {
        S3Error::create_bad_request(
            "InvalidArgument",
            format_args!("partNumber {text:?} is not an integer from 1 to {MAX_PART_NUMBER}"),
        )
    })?;
    let (body, response) = if request.get_header(COPY_SOURCE_HEADER).is_some() {
        let (body, _) = stage_copy_source(storage, request)?;
        let response = create_copy_response("CopyPartResult", &body.etag, storage.clock.get_time_ms() / 1000);
        (body, response)
    } else {
        let body = storage.stage_bytes(request.body.clone())?;
        let response = create_etag_response(&body.etag)?;
        (body, response)
    };
    storage.add_part(key, part_number, body)?;
    Ok(response)
}

fn complete_upload(storage: &Storage, request: &S3Request, key: &UploadKey) -> Result<Response, S3Error> {
    #[derive(Deserialize)]
    struct Document {
        #[serde(rename = "Part", default)]
        parts: Vec<Part>,
    }
    #[derive(Deserialize)]
    struct Part {
        #[serde(rename = "PartNumber")]
        number: u32,
        #[serde(rename = "ETag")]
        etag: String,
    }
    let parts = request.parse_xml_body::<Document>()?.parts;
    let part_list: Vec<(u32, String)> = parts.into_iter().map(|part| (part.number, part.etag)).collect();
    let metadata = storage.complete_upload(key, &part_list, &request.parse_write_condition()?)?;
    Ok(create_upload_response("CompleteMultipartUploadResult", request, ("ETag", &metadata.etag)))
}

fn stage_copy_source(storage: &Storage, request: &S3Request) -> Result<(StagedBody, StoredHeaders), S3Error> {
    if request.get_header("x-amz-copy-source-range").is_some() {
        return Err(S3Error::create_not_implemented("x-amz-copy-source-range"));
    }
    let (bucket, key) = parse_path(request.get_header(COPY_SOURCE_HEADER).unwrap_or_default())?;
    Ok(storage.stage_copy(&format!("{bucket}/{key}"))?)
}

fn get_upload_key(request: &S3Request, path: String) -> UploadKey {
    (path, request.get_parameter("uploadId").unwrap_or_default().to_owned())
}

fn create_etag_response(etag: &str) -> Result<Response, S3Error> {
    let mut response = create_empty_response(StatusCode::OK);
    response.headers_mut().insert(ETAG, HeaderValue::from_str(etag).map_err(S3Error::create_internal)?);
    Ok(response)
}

fn create_copy_response(root_name: &'static str, etag: &str, modified_seconds: u64) -> Response {
    let mut document = XmlDocument::new(root_name);
    document.add_text("ETag", etag).add_text("LastModified", &format_iso_date(modified_seconds));
    document.into_response()
}

fn create_upload_response(root_name: &'static str, request: &S3Request, (name, text): (&str, &str)) -> Response {
    let mut document = XmlDocument::new(root_name);
    document.add_text("Bucket", &request.bucket).add_text("Key", &request.key).add_text(name, text);
    document.into_response()
}
