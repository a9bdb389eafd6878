//! What a cluster costs. `slotdb status` prices a measured usage, and `slotdb doctor` a predicted one.

use std::fmt::Write;

use serde::Serialize;

const HOURS_PER_MONTH: f64 = 730.0;
/// DynamoDB bills a write in units of this size.
const DYNAMODB_UNIT_BYTES: f64 = 1024.0;
/// The share of a client's or node's bytes that go to another zone, if both are spread evenly over three.
const CROSS_ZONE_SHARE: f64 = 2.0 / 3.0;

/// The defaults are the list prices of AWS in us-east-1.
#[derive(clap::Args)]
#[command(next_help_heading = "Prices")]
pub struct Prices {
    /// A million PUT or LIST requests.
    #[arg(long, default_value_t = 5.0, value_parser = parse_price, value_name = "DOLLARS")]
    put_price: f64,
    /// A million GET requests.
    #[arg(long, default_value_t = 0.4, value_parser = parse_price, value_name = "DOLLARS")]
    get_price: f64,
    /// A million PUT requests to a zonal bucket.
    #[arg(long, default_value_t = 1.13, value_parser = parse_price, value_name = "DOLLARS")]
    zonal_put_price: f64,
    /// A million GET requests to a zonal bucket.
    #[arg(long, default_value_t = 0.03, value_parser = parse_price, value_name = "DOLLARS")]
    zonal_get_price: f64,
    /// A gigabyte that is uploaded to a zonal bucket.
    #[arg(long, default_value_t = 0.0032, value_parser = parse_price, value_name = "DOLLARS")]
    zonal_upload_price: f64,
    /// A gigabyte that is stored for a month.
    #[arg(long, default_value_t = 0.023, value_parser = parse_price, value_name = "DOLLARS")]
    pub storage_price: f64,
    /// A gigabyte between two zones, for both ends together.
    #[arg(long, default_value_t = 0.02, value_parser = parse_price, value_name = "DOLLARS")]
    cross_zone_price: f64,
    /// A gigabyte through a NAT gateway.
    #[arg(long, default_value_t = 0.045, value_parser = parse_price, value_name = "DOLLARS")]
    nat_price: f64,
    /// One node's machine for an hour. The default is that of 4 cores and 8 GiB.
    #[arg(long, default_value_t = 0.145, value_parser = parse_price, value_name = "DOLLARS")]
    machine_price: f64,
    /// A million on-demand write units of DynamoDB.
    #[arg(long, default_value_t = 0.625, value_parser = parse_price, value_name = "DOLLARS")]
    dynamodb_write_price: f64,
}

/// Rates are for one second, summed over the nodes.
#[derive(Clone, Copy, Default)]
pub struct RequestUsage {
    /// Includes LIST requests.
    pub put_rate: f64,
    pub get_rate: f64,
    pub upload_byte_rate: f64,
    pub download_byte_rate: f64,
}

#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub regional: RequestUsage,
    pub zonal: RequestUsage,
    pub stored_bytes: f64,
    /// Between clients and nodes, in both directions.
    pub client_byte_rate: f64,
    /// Between nodes, which are taken to be in different zones.
    pub peer_byte_rate: f64,
    pub node_count: usize,
}

/// Dollars for a month at a constant usage.
#[derive(Serialize)]
pub struct Bill {
    pub requests: f64,
    pub storage: f64,
    pub cross_zone_traffic: f64,
    pub machines: f64,
    pub total: f64,
    /// Not part of `total`, since a gateway endpoint avoids it.
    pub nat_gateway: f64,
}

impl Prices {
    pub fn compute_bill(&self, usage: &Usage) -> Bill {
        let Usage { regional, zonal, .. } = usage;
        let regional_dollars_per_second =
            (regional.put_rate * self.put_price + regional.get_rate * self.get_price) / 1e6;
        let requests = convert_to_month(regional_dollars_per_second)
            + self.compute_zonal_dollars_per_hour(zonal) * HOURS_PER_MONTH;
        let storage = usage.stored_bytes / 1e9 * self.storage_price;
        let cross_zone_byte_rate = usage.client_byte_rate * CROSS_ZONE_SHARE + usage.peer_byte_rate;
        let cross_zone_traffic = convert_to_month(cross_zone_byte_rate / 1e9 * self.cross_zone_price);
        let machines = usage.node_count as f64 * self.machine_price * HOURS_PER_MONTH;
        let store_byte_rate: f64 =
            [regional, zonal].iter().map(|usage| usage.upload_byte_rate + usage.download_byte_rate).sum();
        Bill {
            requests,
            storage,
            cross_zone_traffic,
            machines,
            total: requests + storage + cross_zone_traffic + machines,
            nat_gateway: convert_to_month(store_byte_rate / 1e9 * self.nat_price),
        }
    }

    pub fn compute_zonal_dollars_per_hour(&self, usage: &RequestUsage) -> f64 {
        let request_dollars = (usage.put_rate * self.zonal_put_price + usage.get_rate * self.zonal_get_price) / 1e6;
        (request_dollars + usage.upload_byte_rate / 1e9 * self.zonal_upload_price) * 3600.0
    }

    /// A month of single-row writes on demand. A transaction costs twice as much for each of its rows.
    pub fn compute_dynamodb_bill(&self, write_rate: f64, row_bytes: f64) -> f64 {
        convert_to_month(write_rate * (row_bytes / DYNAMODB_UNIT_BYTES).ceil() * self.dynamodb_write_price / 1e6)
    }
}

impl Bill {
    pub fn get_request_dollars_per_hour(&self) -> f64 {
        self.requests / HOURS_PER_MONTH
    }

    pub fn format_table(&self) -> String {
        let mut text = format!("{:32}{:>10}{:>12}\n", "BILL", "$/HOUR", "$/MONTH");
        for (name, dollars) in [
            ("requests", self.requests),
            ("storage", self.storage),
            ("traffic between three zones", self.cross_zone_traffic),
            ("machines", self.machines),
            ("total", self.total),
            ("a NAT gateway would add", self.nat_gateway),
        ] {
            let _ = writeln!(text, "{name:32}{:>10.2}{dollars:>12.0}", dollars / HOURS_PER_MONTH);
        }
        text
    }
}

fn convert_to_month(dollars_per_second: f64) -> f64 {
    dollars_per_second * 3600.0 * HOURS_PER_MONTH
}

fn parse_price(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|price: &f64| price.is_finite() && *price >= 0.0)
        .ok_or("expected a price in dollars, such as 0.40")
}
