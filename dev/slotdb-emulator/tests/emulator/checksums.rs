use super::*;

/// The published check values of the text `123456789`.
const CHECKSUM_HEADERS: [&str; 6] = [
    "Content-MD5: JfnnlDI7RTiF9RgfG2JNCw==",
    "x-amz-checksum-crc32: y/Q5Jg==",
    "x-amz-checksum-crc32c: 4waSgw==",
    "x-amz-checksum-crc64nvme: rosUhgp5mIg=",
    "x-amz-checksum-sha256: FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU=",
    "x-amz-content-sha256: 15e2b0d3c33891ebb0f1ef609ec419420c20e320ce94c65fbc8c3312448eb225",
];

#[tokio::test]
async fn put_is_stored_only_if_its_body_matches_its_checksum() {
    let emulator = start_emulator();
    let store = connect_store(&emulator, "test");
    for (index, header) in CHECKSUM_HEADERS.into_iter().enumerate() {
        for (body, expected_status, expected_object) in
            [("123456780", 400, None), ("123456789", 200, Some("123456789"))]
        {
            let request = format!("PUT /bucket/{index} HTTP/1.1\r\n{header}\r\nContent-Length: 9\r\n\r\n{body}");
            let response = send_raw_request(&emulator, &request).await;
            assert!(response.starts_with(&format!("HTTP/1.1 {expected_status}")), "{header}: {response}");
            assert_eq!(read_object(&store, &index.to_string()).await, expected_object.map(Bytes::from), "{header}");
        }
    }
}
