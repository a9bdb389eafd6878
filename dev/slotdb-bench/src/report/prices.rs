//! The prices of S3 Standard and S3 Express One Zone in us-east-1.

use slotdb_emulator::Operation;

use crate::cluster::ResourceSample;

const REGIONAL_DOLLARS_PER_PUT: f64 = 5.0 / 1e6;
const REGIONAL_DOLLARS_PER_GET: f64 = 0.4 / 1e6;
const ZONAL_DOLLARS_PER_PUT: f64 = 1.13 / 1e6;
const ZONAL_DOLLARS_PER_GET: f64 = 0.03 / 1e6;
const ZONAL_DOLLARS_PER_UPLOADED_BYTE: f64 = 0.0032 / 1e9;
const ZONAL_DOLLARS_PER_DOWNLOADED_BYTE: f64 = 0.0006 / 1e9;

/// The price of all requests up to `sample`, with the bytes to and from zonal buckets.
pub fn compute_total_dollars(sample: &ResourceSample) -> f64 {
    let mut dollars =
        sample.put_count as f64 * REGIONAL_DOLLARS_PER_PUT + sample.get_count as f64 * REGIONAL_DOLLARS_PER_GET;
    for (operation, counters) in &sample.zonal_operations {
        // `put_count` and `get_count` include these requests.
        let price_difference = match operation {
            Operation::Get | Operation::Head => ZONAL_DOLLARS_PER_GET - REGIONAL_DOLLARS_PER_GET,
            _ if operation.is_billed_as_put() => ZONAL_DOLLARS_PER_PUT - REGIONAL_DOLLARS_PER_PUT,
            _ => continue,
        };
        dollars += counters.request_count as f64 * price_difference
            + counters.received_bytes as f64 * ZONAL_DOLLARS_PER_UPLOADED_BYTE
            + counters.sent_bytes as f64 * ZONAL_DOLLARS_PER_DOWNLOADED_BYTE;
    }
    dollars
}

#[cfg(test)]
mod tests {
    use slotdb_emulator::OperationCounters;

    use super::*;

    #[test]
    fn each_request_has_the_price_of_its_storage_class() {
        let counters =
            OperationCounters { request_count: 1_000_000, received_bytes: 10_000_000_000, ..Default::default() };
        let zonal_operations = [(Operation::Put, counters), (Operation::Delete, counters)].into();
        let sample =
            ResourceSample { put_count: 3_000_000, get_count: 1_000_000, zonal_operations, ..Default::default() };
        assert!((compute_total_dollars(&sample) - (10.0 + 0.4 + 1.13 + 0.032)).abs() < 1e-9);
    }
}
