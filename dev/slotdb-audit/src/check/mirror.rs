//! Checks what the promotion of a mirror has kept and lost. The replay compares the promoted tables with the fork.

use super::timeline::Timeline;
use super::{Promise, Report};
use crate::history::{History, Promotion};

pub fn check_promotion(history: &History, timeline: &Timeline, report: &mut Report) {
    let Some(promotion) = &history.promotion else { return };
    let Promotion { fork_position, confirmed_position, lost_positions, has_old_primary_answered } = promotion;
    let describe =
        || format!("position {confirmed_position} was reported as mirrored, but the fork is {fork_position}");
    report.check_promise(Promise::Mirror, confirmed_position <= fork_position, describe);
    let describe = || "the old primary has decided a write after the promotion".to_owned();
    report.check_promise(Promise::Mirror, !has_old_primary_answered, describe);
    let kept_position = lost_positions.first().filter(|position| *position <= fork_position);
    let describe = || format!("lost-writes lists position {kept_position:?}, but the fork is {fork_position}");
    report.check_promise(Promise::Mirror, kept_position.is_none(), describe);
    for (position, entry) in timeline.entries.range(fork_position.next()..) {
        let describe = || format!("lost-writes omits {:?} at {position}, after the fork {fork_position}", entry.write);
        report.check_promise(Promise::Mirror, lost_positions.contains(position), describe);
        report.increment_figure("writes_after_fork");
    }
}
