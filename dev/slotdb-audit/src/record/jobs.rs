//! Finds the nodes that run flush and merge jobs for the checkpointer, so that faults can interrupt those.

use slotdb::JobStatistics;

use super::client::Recorder;
use super::cluster::{Cluster, POLL_INTERVAL, QUERY_TIMEOUT};

/// Jobs start with a checkpoint, which is due once a second by default.
const MAX_POLL_COUNT: usize = 60;

/// A node that is running a job and has never sent one. `None` if there is none soon, or without `--job-bytes`.
pub async fn wait_for_worker(cluster: &Cluster) -> Option<usize> {
    for _ in (0..MAX_POLL_COUNT).filter(|_| cluster.has_small_jobs()) {
        let statistics = read_statistics(cluster).await;
        if let Some(index) = statistics.iter().position(|jobs| jobs.running_count > 0 && jobs.sent_count == 0) {
            return Some(index);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    None
}

/// Adds the counts of the running processes to the history. Those of a killed process are lost.
pub async fn record_counts(cluster: &Cluster, recorder: &Recorder) {
    for jobs in read_statistics(cluster).await {
        let counts = [
            ("flush_jobs", jobs.flush_count),
            ("merge_jobs", jobs.merge_count),
            ("sent_jobs", jobs.sent_count),
            ("repeated_jobs", jobs.repeated_count),
        ];
        for (name, count) in counts.into_iter().filter(|(_, count)| *count > 0) {
            recorder.update_history(|history| *history.counts.entry(name.to_owned()).or_default() += count);
        }
    }
}

/// By node index. A node that does not answer has only zeros.
async fn read_statistics(cluster: &Cluster) -> Vec<JobStatistics> {
    let read_node = async |index| cluster.connect_node(index, QUERY_TIMEOUT)?.get_statistics(Vec::new()).await;
    let results = futures::future::join_all((0..cluster.get_node_count()).map(read_node)).await;
    results.into_iter().map(|result| result.map(|statistics| statistics.jobs).unwrap_or_default()).collect()
}
