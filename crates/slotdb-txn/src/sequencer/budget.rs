//! Evaluation within a budget, and the evaluation on another thread that makes a costly submission cheap.
//! Neither changes a verdict. See `journal/sequencer-thread.md`.

use slotdb_format::time::Timestamp;

use super::json_evaluator::{JsonEvaluator, JsonMemo};
use super::{ForwardedSubmission, Sequencer};
use crate::load::Loader;
use crate::writers::WriterRecords;
use crate::{LoadRequest, LoadedRecords};

/// What one attempt to sequence a submission may spend.
pub(crate) struct EvaluationBudget {
    pub(super) json: JsonEvaluator,
    pub(super) max_written_bytes: usize,
    /// The size of an entry that was not appended because it passed `max_written_bytes`.
    pub(crate) refused_bytes: usize,
}

/// Why a submission is not sequenced yet.
pub(crate) enum Deferral {
    Load(LoadRequest),
    /// It costs at least this many bytes.
    OverBudget(usize),
}

impl EvaluationBudget {
    pub fn new(max_json_bytes: usize, max_written_bytes: usize, memo: Option<JsonMemo>) -> Self {
        Self { json: JsonEvaluator::new(max_json_bytes, memo), max_written_bytes, refused_bytes: 0 }
    }

    pub fn get_spent_bytes(&self) -> usize {
        self.json.get_spent_bytes() + self.refused_bytes
    }

    pub(super) fn is_exceeded(&self) -> bool {
        self.json.is_over_budget() || self.refused_bytes > 0
    }
}

/// A copy of a sequencer's state that another thread evaluates on.
pub(crate) struct SequencerCopy(Sequencer);

impl Sequencer {
    pub(crate) fn create_copy(&self) -> SequencerCopy {
        SequencerCopy(Self {
            state: self.state.clone(),
            writers: WriterRecords::default(),
            overlay: self.overlay.clone(),
            catalog: self.catalog.clone(),
            background: self.background.copy_cursors(),
            fields: Default::default(),
            contended_rows: self.contended_rows.clone(),
            pools: None,
            ..*self
        })
    }
}

impl SequencerCopy {
    /// Does the JSON work of `submission`. Returns its results, or the rows that are needed first.
    pub fn fill_memo(
        &self,
        (submission, separated): ForwardedSubmission<'_>,
        loaded: &LoadedRecords,
        time: Timestamp,
    ) -> Result<JsonMemo, LoadRequest> {
        let (mut loader, mut is_complete) = (Loader::new(loaded), true);
        let mut view = self.0.create_view(&mut loader, time);
        view.json = JsonEvaluator::new(usize::MAX, Some(JsonMemo::default()));
        for (intent, separated) in
            submission.unfolded.iter().map(|intent| (intent, None)).chain([(&submission.intent, separated)])
        {
            (view.evaluated_bytes, view.separated) = (0, separated);
            if super::evaluate_intent(&mut view, intent).is_err() {
                super::request_rows(&mut view, &intent.operation);
                is_complete = false;
            }
        }
        let memo = view.json.into_memo().filter(|_| is_complete);
        memo.ok_or_else(|| loader.into_request(self.0.state.get_checkpoint()))
    }
}
