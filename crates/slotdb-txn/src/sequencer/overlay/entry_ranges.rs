//! The entries of one batch, as ranges of the buffers in which they were encoded.
//!
//! Appending an entry that a worker has encoded reads none of its bytes. Another worker joins the ranges.

use std::ops::Range;

use slotdb_format::log::{EffectLocation, EffectRef, Entries, EntriesBuilder, Entry, LoggedValue};

#[derive(Clone, Default)]
pub(crate) struct EntryRanges {
    /// The entries that the sequencer has encoded itself.
    own: EntriesBuilder,
    shared: Vec<Entries>,
    ranges: Vec<EntryRange>,
    entry_count: usize,
    effect_count: usize,
    byte_count: usize,
    referenced_bytes: usize,
}

#[derive(Clone)]
struct EntryRange {
    /// In `EntryRanges::shared`. `None` for `EntryRanges::own`.
    source_index: Option<usize>,
    source_entries: Range<usize>,
    source_effects: Range<usize>,
    /// In the batch, as is `first_effect_index`.
    first_entry_index: usize,
    first_effect_index: usize,
}

/// An effect with its indexes in the batch. Only its methods read its bytes.
#[derive(Clone, Copy)]
pub(super) struct LocatedEffect<'a> {
    pub entry_index: usize,
    pub effect_index: usize,
    pub location: &'a EffectLocation,
    buffer: &'a [u8],
}

impl EntryRanges {
    pub(super) fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    pub(super) fn get_effect_count(&self) -> usize {
        self.effect_count
    }

    pub(super) fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub(super) fn get_referenced_bytes(&self) -> usize {
        self.referenced_bytes
    }

    pub(super) fn append_entry(&mut self, entry: &Entry<LoggedValue>) {
        let entry_index = self.own.len();
        self.own.append(entry);
        self.referenced_bytes += self.own.get_entry(entry_index).get_referenced_bytes();
        let (effects, bytes) = (self.own.get_effect_indexes(entry_index), self.own.get_byte_range(entry_index));
        self.extend_ranges(None, entry_index, effects, bytes.len());
    }

    #[inline]
    pub(super) fn append_shared_entry(&mut self, source: &Entries, entry_index: usize) {
        if !self.shared.last().is_some_and(|last| std::ptr::eq(&**last, &**source)) {
            self.shared.push(source.clone());
        }
        self.referenced_bytes += source.get_entry(entry_index).get_referenced_bytes();
        let (effects, bytes) = (source.get_effect_indexes(entry_index), source.get_byte_range(entry_index));
        self.extend_ranges(Some(self.shared.len() - 1), entry_index, effects, bytes.len());
    }

    #[inline]
    fn extend_ranges(
        &mut self,
        source_index: Option<usize>,
        entry_index: usize,
        effects: Range<usize>,
        byte_count: usize,
    ) {
        let (first_entry_index, first_effect_index) = (self.entry_count, self.effect_count);
        self.entry_count += 1;
        self.effect_count += effects.len();
        self.byte_count += byte_count;
        match self.ranges.last_mut() {
            Some(last) if last.source_index == source_index && last.source_entries.end == entry_index => {
                (last.source_entries.end, last.source_effects.end) = (entry_index + 1, effects.end);
            }
            _ => self.ranges.push(EntryRange {
                source_index,
                source_entries: entry_index..entry_index + 1,
                source_effects: effects,
                first_entry_index,
                first_effect_index,
            }),
        }
    }

    /// Leaves an empty batch with the capacity for a similar one.
    pub(super) fn take_batch(&mut self) -> Self {
        let own = EntriesBuilder::with_capacity(self.own.len() * 5 / 4, self.own.get_byte_count() * 5 / 4);
        let ranges = Vec::with_capacity(self.ranges.len() * 5 / 4);
        let mut batch = std::mem::replace(self, Self { own, ranges, ..Self::default() });
        if let [range @ EntryRange { source_index: None, .. }] = &mut batch.ranges[..] {
            range.source_index = Some(0);
            batch.shared.push(std::mem::take(&mut batch.own).finish());
        }
        batch
    }

    /// Copies the entries into one buffer, unless they are all of one.
    pub fn join_entries(&self) -> Entries {
        if let ([source], 1) = (&self.shared[..], self.ranges.len())
            && source.len() == self.entry_count
        {
            return source.clone();
        }
        let mut builder = EntriesBuilder::with_capacity(self.entry_count, self.byte_count);
        for EntryRange { source_index, source_entries, .. } in &self.ranges {
            match source_index {
                Some(index) => builder.append_range(&*self.shared[*index], source_entries.clone()),
                None => builder.append_range(&self.own, source_entries.clone()),
            }
        }
        builder.finish()
    }

    #[inline]
    pub(super) fn get_effect(&self, effect_index: usize) -> LocatedEffect<'_> {
        let range = &self.ranges[self.ranges.partition_point(|range| range.first_effect_index <= effect_index) - 1];
        self.iter_range_effects(range, effect_index - range.first_effect_index)
            .next()
            .expect("the batch has the effect")
    }

    /// The effects from `effect_index` on, which are all in the last range.
    #[inline]
    pub(super) fn iter_last_effects(&self, effect_index: usize) -> impl Iterator<Item = LocatedEffect<'_>> {
        let range = self.ranges.last().expect("the batch has an entry");
        self.iter_range_effects(range, effect_index - range.first_effect_index)
    }

    /// The effects of the entries from `entry_index` on.
    pub(super) fn iter_effects_from(&self, entry_index: usize) -> impl Iterator<Item = LocatedEffect<'_>> {
        let range_index = self.ranges.partition_point(|range| range.first_entry_index <= entry_index).saturating_sub(1);
        self.ranges[range_index..].iter().flat_map(move |range| {
            let source_entry_index = range.source_entries.start + entry_index.saturating_sub(range.first_entry_index);
            let is_skipped = |location: &EffectLocation| (location.entry_index as usize) < source_entry_index;
            self.iter_range_effects(range, self.get_source(range).1.partition_point(is_skipped))
        })
    }

    #[inline]
    fn iter_range_effects<'a>(
        &'a self,
        range: &'a EntryRange,
        skipped_count: usize,
    ) -> impl Iterator<Item = LocatedEffect<'a>> {
        let (buffer, locations) = self.get_source(range);
        locations[skipped_count..].iter().zip(range.first_effect_index + skipped_count..).map(
            move |(location, effect_index)| {
                let entry_index =
                    range.first_entry_index + (location.entry_index as usize - range.source_entries.start);
                LocatedEffect { entry_index, effect_index, location, buffer }
            },
        )
    }

    /// The buffer of `range`, and the locations of its effects.
    #[inline]
    fn get_source(&self, range: &EntryRange) -> (&[u8], &[EffectLocation]) {
        let (buffer, locations): (&[u8], _) = match range.source_index {
            Some(index) => (self.shared[index].get_buffer(), self.shared[index].get_effect_locations()),
            None => (self.own.get_buffer(), self.own.get_effect_locations()),
        };
        (buffer, &locations[range.source_effects.clone()])
    }
}

impl<'a> LocatedEffect<'a> {
    #[inline]
    pub fn decode_key(self) -> &'a [u8] {
        EffectRef::decode_key(&self.buffer[self.location.offset as usize..]).1
    }

    #[inline]
    pub fn decode_effect(self) -> EffectRef<'a> {
        EffectRef::decode(&self.buffer[self.location.offset as usize..])
    }
}
