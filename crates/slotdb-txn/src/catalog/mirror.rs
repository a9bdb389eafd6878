//! The catalog's record of the mirror, and of the positions that a restore or a promotion has skipped.
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::{DatabaseId, Position};
use slotdb_format::log::{Effect, StateKey};
use slotdb_format::model::{InvalidInput, MirrorSetting};

use super::Catalog;
use crate::keyspace::{CATALOG, create_effect};

pub(super) const MIRROR_KEY: &[u8] = &[0xF7];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MirrorState {
    pub setting: Option<MirrorSetting>,
    /// For each restore and promotion, from the source's last position to the same state's position here.
    gaps: Vec<Range<Position>>,
}

impl Catalog {
    /// A mirror's catalog has the setting of its primary, which does not apply to it.
    pub fn get_mirror(&self) -> Option<&MirrorSetting> {
        self.extension.mirror.setting.as_ref()
    }

    /// Makes this the catalog of a new database, whose state at `gap.end` is that of its source at `gap.start`.
    pub fn skip_positions(&mut self, gap: Range<Position>) {
        self.extension.mirror.setting = None;
        self.extension.mirror.gaps.push(gap);
    }

    /// The arguments of [`Self::skip_positions`], oldest first.
    pub fn get_position_gaps(&self) -> &[Range<Position>] {
        &self.extension.mirror.gaps
    }

    /// The effect of `Operation::SetMirror`.
    pub(crate) fn create_mirror_effect(
        &self,
        mirror_id: DatabaseId,
        is_new: bool,
        setting: Option<&MirrorSetting>,
    ) -> Result<Effect, InvalidInput> {
        let problem = match self.get_mirror() {
            _ if self.get_cluster_version() < ClusterVersion::V5 => {
                "it needs cluster version 5; upgrade every node, and wait until `slotdb status` shows that version"
                    .to_owned()
            }
            _ if setting.is_some_and(|setting| setting.mirror_id != mirror_id) => {
                format!("the setting is not that of mirror {mirror_id}")
            }
            Some(current) if current.mirror_id != mirror_id => format!("the database has the mirror {}", current.url),
            None if !is_new => "the database has no mirror".to_owned(),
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
