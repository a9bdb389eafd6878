//! The connection flags of the benchmark commands.

use anyhow::ensure;
use slotdb::ConnectOptions;
use slotdb_flags::ConnectArgs;

#[derive(clap::Args)]
pub struct ClusterArgs {
    #[command(flatten)]
    connection: ConnectArgs,
}

impl slotdb_bench::ClusterFlags for ClusterArgs {
    fn load_connection(&self) -> anyhow::Result<(Vec<String>, ConnectOptions)> {
        ensure!(self.connection.database_id.is_none(), "benchmark workers cannot be pinned; omit --database-id");
        Ok((self.connection.nodes.clone(), self.connection.load_options()?))
    }
}
