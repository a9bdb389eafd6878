//! The flags that make a node commit in zonal buckets.

use slotdb_node::ZonalOptions;

#[derive(clap::Args)]
pub struct ZonalArgs {
    /// Commit in these three buckets, one in each zone, such as S3 Express directory buckets. They
    /// use the endpoint and credentials of --bucket, which remains the home of the data.
    #[arg(long, env = "SLOTDB_ZONAL_BUCKETS", hide_env_values = true, value_name = "URL,URL,URL")]
    zonal_buckets: Option<String>,
    /// How many zonal buckets must have a write before it is acknowledged. It must be 3, the default.
    #[arg(long, env = "SLOTDB_ZONAL_WRITE_QUORUM", value_name = "3", requires = "zonal_buckets")]
    #[arg(value_parser = parse_write_quorum)]
    zonal_write_quorum: Option<u8>,
}

fn parse_write_quorum(text: &str) -> Result<u8, &'static str> {
    let write_quorum = text.parse().ok().filter(|count| *count == ZonalOptions::DEFAULT_WRITE_QUORUM);
    write_quorum.ok_or("it must be 3; a lower write quorum can lose acknowledged writes, so remove the setting")
}

impl ZonalArgs {
    pub fn create_options(&self) -> anyhow::Result<Option<ZonalOptions>> {
        let Some(list) = &self.zonal_buckets else { return Ok(None) };
        // The message omits the URLs, because a mistyped one can contain a secret.
        let urls = <[&str; 3]>::try_from(list.split(',').map(str::trim).collect::<Vec<_>>()).map_err(|urls| {
            anyhow::anyhow!("--zonal-buckets takes 3 URLs separated by commas, but has {}", urls.len())
        })?;
        let write_quorum = self.zonal_write_quorum.unwrap_or(ZonalOptions::DEFAULT_WRITE_QUORUM);
        Ok(Some(ZonalOptions { write_quorum, ..ZonalOptions::new(urls) }))
    }
}
