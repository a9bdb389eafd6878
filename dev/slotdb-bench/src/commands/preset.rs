//! `--preset` and `--scale`: other defaults for the flags of the load.

use clap::parser::ValueSource;
use clap::{ArgMatches, Args, Command, FromArgMatches};

use crate::worker::{LoadArgs, TransactionKind};
use crate::workload::{WorkloadArgs, parse_factor, scale_count};

#[derive(clap::Args)]
struct PresetArgs {
    /// A set of defaults for the other flags.
    #[arg(long, value_enum, conflicts_with = "worker_command")]
    preset: Option<PresetName>,
    /// Multiplies every rate and count of the preset, but none that a flag gives.
    #[arg(long, default_value_t = 1.0, value_name = "FACTOR", requires = "preset", value_parser = parse_factor)]
    scale: f64,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum PresetName {
    /// A national seller's largest on-sale: about 100,000 writes/s, 50,000 reads/s and 20,000 watches.
    National,
}

/// The flags of `T`, with a preset's value for each flag of the load that was not given.
pub struct WithPreset<T>(pub T);

impl<T: Args + AsMut<LoadArgs>> Args for WithPreset<T> {
    fn augment_args(command: Command) -> Command {
        T::augment_args(PresetArgs::augment_args(command))
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl<T: FromArgMatches + AsMut<LoadArgs>> FromArgMatches for WithPreset<T> {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let (mut args, PresetArgs { preset, scale }) =
            (T::from_arg_matches(matches)?, PresetArgs::from_arg_matches(matches)?);
        if let Some(PresetName::National) = preset {
            apply_national_preset(args.as_mut(), scale, matches);
        }
        Ok(Self(args))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|args| *self = args)
    }
}

fn apply_national_preset(load: &mut LoadArgs, scale: f64, matches: &ArgMatches) {
    macro_rules! set_defaults {
        ($args:expr, { $($flag:ident: $value:expr),+ $(,)? }) => {$(
            if matches.value_source(stringify!($flag)) != Some(ValueSource::CommandLine) {
                $args.$flag = $value;
            }
        )+};
    }
    let national = WorkloadArgs::create_national(scale);
    set_defaults!(load.workload, {
        rate: national.rate,
        hold_share: national.hold_share,
        order_bytes: national.order_bytes,
        json_orders: national.json_orders,
        order_indexes: national.order_indexes,
        seat_supply: national.seat_supply,
        section_count: national.section_count,
        read_rate: national.read_rate,
        order_read_share: national.order_read_share,
    });
    set_defaults!(load, {
        workers: scale_count(400, scale).min(load.connections.unwrap_or(u32::MAX)),
        connections: Some(scale_count(10_000, scale).max(load.workers)),
        watch_count: scale_count(20_000, scale),
        transactions: TransactionKind::Checkout,
        idempotency_keys: true,
        // The first holds expire at its end.
        warmup: 5,
        // The client's default.
        request_timeout_ms: 10_000,
    });
}

#[cfg(test)]
mod tests {
    use slotdb_emulator::StorageProfile;

    use super::super::parse_onsale_args;
    use super::*;

    #[test]
    fn the_scale_multiplies_the_preset_and_other_flags_override_it() {
        let describe = |flags| {
            let args = parse_onsale_args(flags).unwrap();
            let LoadArgs { workers, watch_count, ref workload, .. } = args.load;
            let counts = [workers, args.load.get_connection_count(), watch_count, workload.rate, workload.read_rate];
            (counts, workload.order_bytes, args.storage_profile)
        };
        assert_eq!(describe(""), ([400, 400, 0, 15_000, 0], Some(256), StorageProfile::Brief));
        assert_eq!(
            describe("--preset national"),
            ([400, 10_000, 20_000, 90_000, 50_000], None, StorageProfile::S3Bucket)
        );
        assert_eq!(
            describe(
                "--workers 7 --preset national --scale 0.5 --watch-count 0 --order-bytes 256 --storage-profile s3"
            ),
            ([7, 5_000, 0, 45_000, 25_000], Some(256), StorageProfile::S3)
        );
        assert!(parse_onsale_args("--scale 0.5").is_err());
        assert_eq!(parse_onsale_args("").unwrap().load.workload, WorkloadArgs::default());

        let load = parse_onsale_args("--preset national --scale 0.55").unwrap().load;
        assert_eq!(load.workload, WorkloadArgs::create_national(0.55));
        assert!(load.idempotency_keys && load.transactions == TransactionKind::Checkout);
    }
}
