//! The signals of a server process. By default each of them would end it without a message.

use std::io::IsTerminal;

use futures::future::select_all;
use tokio::signal::unix::{Signal, SignalKind, signal};

const FILE_SIZE_LIMIT: SignalKind = SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw());

pub struct StopSignals(Vec<(&'static str, Signal)>);

impl StopSignals {
    /// Also ignores the signals that are no request to stop. It must be called within a runtime.
    pub fn register() -> std::io::Result<Self> {
        let mut stopping = vec![("SIGINT", SignalKind::interrupt()), ("SIGTERM", SignalKind::terminate())];
        let mut ignored = vec![
            ("SIGUSR1", SignalKind::user_defined1()),
            ("SIGUSR2", SignalKind::user_defined2()),
            ("SIGXFSZ", FILE_SIZE_LIMIT),
        ];
        // A background process gets SIGHUP too, if it is stopped when the shell that started it exits.
        let hangup_list = if std::io::stderr().is_terminal() { &mut stopping } else { &mut ignored };
        hangup_list.push(("SIGHUP", SignalKind::hangup()));
        for (name, kind) in ignored {
            let mut receiver = signal(kind)?;
            // The handler stays installed. Only the first signal is logged, since a log line can cause SIGXFSZ.
            tokio::spawn(
                async move { receiver.recv().await.map(|()| tracing::warn!(signal = name, "ignoring a signal")) },
            );
        }
        stopping.into_iter().map(|(name, kind)| Ok((name, signal(kind)?))).collect::<Result<_, _>>().map(Self)
    }

    /// Returns the name of the next signal.
    pub async fn receive(&mut self) -> &'static str {
        let (_, index, _) = select_all(self.0.iter_mut().map(|(_, receiver)| Box::pin(receiver.recv()))).await;
        self.0[index].0
    }
}
