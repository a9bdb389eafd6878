//! The catalog's record of the mirror, and of the positions that a restore or a promotion has skipped.
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::{DatabaseId, Position};
use slotdb_format::log::{Effect, StateKey};
use slotdb_format::model::{InvalidInput, MirrorMode, MirrorSetting};

use super::Catalog;
use crate::keyspace::{CATALOG, create_effect};

pub(super) const MIRROR_KEY: &[u8] = &[0xF7];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MirrorState {
    setting: Option<MirrorSetting>,
    /// The databases that promotions without loss have replaced, up to the primary of `setting`.
    predecessor_ids: Vec<DatabaseId>,
    /// For each restore and promotion, from the source's last position to the same state's position here.
    gaps: Vec<Range<Position>>,
}

impl MirrorState {
    pub fn replace_setting(&mut self, setting: Option<MirrorSetting>) {
        let previous = std::mem::replace(&mut self.setting, setting);
        let previous =
            previous.filter(|previous| self.setting.as_ref().is_some_and(|next| is_succession(previous, next)));
        self.predecessor_ids.extend(previous.map(|previous| previous.primary_id));
    }
}

/// The setting that `effect` leaves, if it is that of an `Operation::SetMirror`.
pub fn decode_mirror_effect(effect: &Effect) -> Option<Option<MirrorSetting>> {
    let mut catalog =
        Some(Catalog::default()).filter(|_| effect.key.keyspace == CATALOG && effect.key.key == MIRROR_KEY)?;
    catalog.apply_effect(effect);
    Some(catalog.extension.mirror.setting)
}

/// Whether `next` adds a mirror to the promoted mirror of `previous`.
fn is_succession(previous: &MirrorSetting, next: &MirrorSetting) -> bool {
    previous.mirror_id == next.primary_id
}

impl Catalog {
    /// The mirror of the database `database_id`, whose catalog this is. A mirror, a backup and a restored copy can
    /// hold the setting of their source.
    pub fn find_mirror(&self, database_id: DatabaseId) -> Option<&MirrorSetting> {
        self.get_mirror().filter(|setting| setting.primary_id == database_id)
    }

    /// The databases whose whole log a primary with this catalog continues, as far as any client has seen it.
    pub fn get_predecessor_ids(&self) -> &[DatabaseId] {
        &self.extension.mirror.predecessor_ids
    }

    /// A mirror's catalog has the setting of its primary, also after a promotion without loss.
    pub fn get_mirror(&self) -> Option<&MirrorSetting> {
        self.extension.mirror.setting.as_ref()
    }

    /// Makes this the catalog of a new database, whose state at `gap.end` is that of its source at `gap.start`.
    pub fn skip_positions(&mut self, gap: Range<Position>) {
        self.extension.mirror.setting = None;
        self.extension.mirror.predecessor_ids.clear();
        self.extension.mirror.gaps.push(gap);
    }

    /// The arguments of [`Self::skip_positions`], oldest first.
    pub fn get_position_gaps(&self) -> &[Range<Position>] {
        &self.extension.mirror.gaps
    }

    /// The effect of `Operation::SetMirror` in the database `database_id`. The operation may come from the inbox of
    /// that database's source, or from a client of its predecessor.
    pub(crate) fn create_mirror_effect(
        &self,
        database_id: DatabaseId,
        mirror_id: DatabaseId,
        is_new: bool,
        setting: Option<&MirrorSetting>,
    ) -> Result<Effect, InvalidInput> {
        let current = self.find_mirror(database_id);
        let (next_revision, mode) =
            current.map_or((0, MirrorMode::Async), |current| (current.revision + 1, current.mode));
        let problem = match current {
            _ if self.get_cluster_version() < ClusterVersion::V5 => {
                "it needs cluster version 5; upgrade every node, and wait until `slotdb status` shows that version"
                    .to_owned()
            }
            _ if setting.is_some_and(|setting| setting.mirror_id != mirror_id) => {
                format!("the setting is not that of mirror {mirror_id}")
            }
            _ if let Some(setting) = setting.filter(|setting| setting.primary_id != database_id) => {
                format!("the setting is that of database {}, but this is database {database_id}", setting.primary_id)
            }
            Some(current) if current.mirror_id != mirror_id => format!("the database has the mirror {}", current.url),
            None if !is_new => "the database has no mirror".to_owned(),
            _ if setting.is_some_and(|setting| setting.revision != next_revision) => {
                "another command has changed it; run this one again".to_owned()
            }
            _ if let Some(next) = setting.map(|setting| setting.mode)
                && next != mode
                && ![next, mode].contains(&MirrorMode::Transition) =>
            {
                format!("its mode cannot change from {mode:?} to {next:?} in one step")
            }
            _ => {
                return Ok(create_effect(
                    StateKey { keyspace: CATALOG, key: Bytes::from_static(MIRROR_KEY) },
                    &setting,
                ));
            }
        };
        Err(InvalidInput(format!("cannot set the mirror: {problem}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set_mirror(catalog: &mut Catalog, setting: &MirrorSetting) -> Result<(), InvalidInput> {
        let effect = catalog.create_mirror_effect(setting.primary_id, setting.mirror_id, true, Some(setting));
        effect.map(|effect| catalog.apply_effect(&effect))
    }

    #[test]
    fn copy_refuses_the_setting_of_its_source_and_replaces_one_that_it_holds() {
        let mut catalog = Catalog::clone(&crate::Checkpoint::empty_at_latest_version().catalog);
        let (copy_id, setting) = (DatabaseId(3), MirrorSetting::new(DatabaseId(1), "west".to_owned(), DatabaseId(2)));
        assert!(catalog.create_mirror_effect(copy_id, setting.mirror_id, true, Some(&setting)).is_err());

        // A leader of release 0.5.0 logged it.
        set_mirror(&mut catalog, &setting).unwrap();
        assert_eq!(catalog.find_mirror(copy_id), None);
        let own_setting = MirrorSetting::new(copy_id, "east".to_owned(), DatabaseId(4));
        set_mirror(&mut catalog, &own_setting).unwrap();
        assert_eq!((catalog.find_mirror(copy_id), catalog.get_predecessor_ids()), (Some(&own_setting), &[][..]));
    }

    #[test]
    fn mode_changes_through_a_transition_and_only_from_the_latest_revision() {
        let mut catalog = Catalog::clone(&crate::Checkpoint::empty_at_latest_version().catalog);
        let first = MirrorSetting::new(DatabaseId(1), "west".to_owned(), DatabaseId(2));
        set_mirror(&mut catalog, &first).unwrap();
        let steps = [
            (1, MirrorMode::Sync, false),
            (1, MirrorMode::Transition, true),
            (1, MirrorMode::Sync, false),
            (2, MirrorMode::Sync, true),
            (3, MirrorMode::Async, false),
        ];
        for (revision, mode, is_valid) in steps {
            let result = set_mirror(&mut catalog, &MirrorSetting { revision, mode, ..first.clone() });
            assert_eq!(result.is_ok(), is_valid, "revision {revision} in {mode:?}");
        }

        assert_eq!(catalog.find_mirror(DatabaseId(2)), None);
        set_mirror(&mut catalog, &MirrorSetting::new(DatabaseId(2), "east".to_owned(), DatabaseId(3))).unwrap();
        assert_eq!(catalog.get_predecessor_ids(), [DatabaseId(1)]);
        catalog.skip_positions(Position(5)..Position(9));
        assert_eq!((catalog.get_predecessor_ids(), catalog.get_mirror()), (&[][..], None));
    }
}
