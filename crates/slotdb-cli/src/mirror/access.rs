//! The flags with which a process of a primary reaches its mirror.
use anyhow::Context;
use slotdb_store::{Bucket, BucketOptions, MirrorAccess};

#[derive(clap::Args)]
pub struct MirrorAccessArgs {
    /// Base URL of the mirror's server [default: --endpoint]. If the mirror needs other credentials, set the
    /// SLOTDB_MIRROR_AWS_*, SLOTDB_MIRROR_GOOGLE_* or SLOTDB_MIRROR_AZURE_* variables; this then has no default.
    #[arg(long, env = "SLOTDB_MIRROR_ENDPOINT", hide_env_values = true, value_name = "URL", value_parser = parse_endpoint)]
    mirror_endpoint: Option<String>,
    #[command(flatten)]
    witness: WitnessAccessArgs,
}

#[derive(clap::Args)]
pub struct WitnessAccessArgs {
    /// Base URL of the server of the witness in a third bucket [default: --endpoint]. If that needs other credentials, set
    /// the SLOTDB_WITNESS_AWS_*, SLOTDB_WITNESS_GOOGLE_* or SLOTDB_WITNESS_AZURE_* variables; this then has no default.
    #[arg(long, env = "SLOTDB_WITNESS_ENDPOINT", hide_env_values = true, value_name = "URL", value_parser = parse_endpoint)]
    witness_endpoint: Option<String>,
}

pub fn parse_endpoint(text: &str) -> Result<String, slotdb_store::BucketError> {
    slotdb_store::parse_endpoint(text).map(|_| text.to_owned())
}

impl MirrorAccessArgs {
    pub fn to_access(&self) -> MirrorAccess {
        MirrorAccess { endpoint: self.mirror_endpoint.clone(), ..self.witness.to_access() }
    }

    pub fn open_witness(&self, own: &BucketOptions, url: &str) -> anyhow::Result<Bucket> {
        self.witness.open_bucket(own, url)
    }

    pub fn open_bucket(&self, primary: &BucketOptions, url: &str) -> anyhow::Result<Bucket> {
        Bucket::open_mirror(primary, url, &self.to_access()).context("cannot open the mirror")
    }
}

impl WitnessAccessArgs {
    fn to_access(&self) -> MirrorAccess {
        MirrorAccess { witness_endpoint: self.witness_endpoint.clone(), ..MirrorAccess::default() }
    }

    pub fn open_bucket(&self, own: &BucketOptions, url: &str) -> anyhow::Result<Bucket> {
        Bucket::open_witness(own, url, &self.to_access()).context("cannot open the witness")
    }
}
