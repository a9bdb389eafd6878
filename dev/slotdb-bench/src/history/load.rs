//! The history of a whole run. Reads, watches and faults are held in memory; writes are streamed from their files.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use foldhash::HashMap;
use rayon::prelude::*;

use super::{
    ClientInfo, Event, FILE_EXTENSION, FaultRecord, FrameFileReader, Frontier, FrontierBuilder, ReadKind, ReadRecord,
    ReadResult, Schedule, Table, UnixMicros, WatchRecord, WriteRecord,
};

pub struct History {
    pub clients: Vec<ClientInfo>,
    /// Without the probes that found their own order intact, which need no further check.
    pub reads: Vec<ReadRecord>,
    pub watches: Vec<WatchRecord>,
    pub faults: Vec<FaultRecord>,
    /// Of the positions reported to any client.
    pub frontier: Frontier,
    /// When the first and the last verdict of a checked write in each millisecond reached a client, in ascending order.
    pub verdict_times: Vec<UnixMicros>,
    /// By client index.
    paths: Vec<PathBuf>,
}

/// The contents of some consecutive files.
#[derive(Default)]
struct Contents {
    clients: Vec<ClientInfo>,
    reads: Vec<ReadRecord>,
    watches: Vec<WatchRecord>,
    faults: Vec<FaultRecord>,
    frontier: FrontierBuilder,
    /// The first and the last time, by millisecond.
    verdict_times: HashMap<u64, [UnixMicros; 2]>,
}

impl History {
    /// Loads every history file in `directories`.
    pub fn load(directories: &[PathBuf]) -> anyhow::Result<Self> {
        let mut paths = Vec::new();
        for directory in directories {
            for entry in std::fs::read_dir(directory).with_context(|| format!("cannot list {}", directory.display()))? {
                paths.push(entry?.path());
            }
        }
        paths.retain(|path| path.extension().is_some_and(|extension| extension == FILE_EXTENSION));
        paths.sort();
        ensure!(!paths.is_empty(), "{directories:?} contain no .{FILE_EXTENSION} file");
        let files = paths.par_iter().enumerate().map(|(client_index, path)| {
            Contents::load(client_index, path).with_context(|| format!("cannot load {}", path.display()))
        });
        let Contents { clients, reads, watches, faults, frontier, verdict_times } =
            files.try_reduce(Contents::default, |left, right| Ok(left.merge(right)))?;
        let prefix = &clients[0].table_prefix;
        if let Some(other) = clients.iter().find(|client| client.table_prefix != *prefix) {
            bail!("the histories mix the table prefixes {prefix:?} and {:?}", other.table_prefix);
        }
        let mut verdict_times: Vec<UnixMicros> = verdict_times.into_values().flatten().collect();
        verdict_times.sort_unstable();
        Ok(Self { clients, reads, watches, faults, frontier: frontier.finish(), verdict_times, paths })
    }

    pub fn get_table_prefix(&self) -> &str {
        &self.clients[0].table_prefix
    }

    /// The indexes of the orders.
    pub fn get_indexes(&self) -> &'static [Table] {
        let index_count = self.clients.iter().map(|client| client.order_index_count).max().unwrap_or(0);
        &Table::INDEXES[..index_count.into()]
    }

    /// The interval in which every scheduled client was under measurement.
    pub fn get_schedule(&self) -> Schedule {
        let schedules = self.clients.iter().filter_map(|client| client.schedule);
        let intersect = |left: Schedule, right: Schedule| Schedule {
            load_start: left.load_start.min(right.load_start),
            measure_start: left.measure_start.max(right.measure_start),
            measure_end: left.measure_end.min(right.measure_end),
            end: left.end.min(right.end),
        };
        schedules.reduce(intersect).unwrap_or_default()
    }

    pub fn open_writes(&self, client_index: usize) -> anyhow::Result<WriteReader> {
        Ok(WriteReader { file: FrameFileReader::open(&self.paths[client_index])?, client_index, is_complete: false })
    }

    /// Passes every write to `visit`, with one accumulator for each client and the clients in parallel.
    pub fn fold_writes<T: Default + Send>(
        &self,
        visit: impl Fn(&mut T, WriteRecord) + Sync,
        merge: impl Fn(T, T) -> T + Sync,
    ) -> anyhow::Result<T> {
        let accumulators = (0..self.clients.len()).into_par_iter().map(|client_index| {
            let (mut writes, mut accumulator) = (self.open_writes(client_index)?, T::default());
            while let Some(record) = writes.read_next()? {
                visit(&mut accumulator, record);
            }
            Ok(accumulator)
        });
        accumulators.try_reduce(T::default, |left, right| Ok(merge(left, right)))
    }
}

/// One client's writes in the order of their completion.
pub struct WriteReader {
    file: FrameFileReader<Event>,
    client_index: usize,
    is_complete: bool,
}

impl WriteReader {
    pub fn read_next(&mut self) -> anyhow::Result<Option<WriteRecord>> {
        while !self.is_complete {
            match self.file.read_next()? {
                Some(Event::Write(record)) => {
                    return Ok(Some(WriteRecord { client_index: self.client_index, ..record }));
                }
                Some(Event::End) | None => self.is_complete = true,
                Some(_) => {}
            }
        }
        Ok(None)
    }
}

impl Contents {
    fn load(client_index: usize, path: &Path) -> anyhow::Result<Self> {
        let mut file = FrameFileReader::open(path)?;
        let Some(Event::Start(info)) = file.read_next()? else { bail!("it does not begin with a start event") };
        let mut contents = Self { clients: vec![info], ..Default::default() };
        loop {
            let event = file.read_next()?.context("it has no end event; its worker did not finish")?;
            contents.frontier.add_reports(event.get_report());
            match event {
                Event::Write(record) if !record.write.is_insert() && record.result.is_acknowledged() => {
                    contents.add_verdict_time(record.timing.completed_at);
                }
                Event::Write(_)
                | Event::Read(ReadRecord {
                    kind: ReadKind::Probe,
                    result: ReadResult::OwnOrder { is_intact: true, .. },
                    ..
                }) => {}
                Event::Read(record) => contents.reads.push(ReadRecord { client_index, ..record }),
                Event::Watch(record) => contents.watches.push(record),
                Event::Fault(record) => contents.faults.push(record),
                Event::NodeAddress(address) => contents.clients[0].node_address = Some(address),
                Event::OrderIndexCount(count) => contents.clients[0].order_index_count = count,
                Event::MeasurementEnd(time) => {
                    contents.clients[0].schedule.iter_mut().for_each(|schedule| schedule.measure_end = time)
                }
                Event::End => return Ok(contents),
                Event::Start(_) => bail!("it has two start events"),
            }
        }
    }

    fn add_verdict_time(&mut self, time: UnixMicros) {
        let [first, last] = self.verdict_times.entry(time.0 / 1000).or_insert([time; 2]);
        (*first, *last) = (time.min(*first), time.max(*last));
    }

    fn merge(mut self, later: Self) -> Self {
        self.clients.extend(later.clients);
        self.reads.extend(later.reads);
        self.watches.extend(later.watches);
        self.faults.extend(later.faults);
        self.frontier.merge(later.frontier);
        later.verdict_times.into_values().flatten().for_each(|time| self.add_verdict_time(time));
        self
    }
}
