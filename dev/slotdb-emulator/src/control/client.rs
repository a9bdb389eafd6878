//! A client for the control API of an emulator in another process.

use std::error::Error;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::header::HOST;
use hyper::{Request, Uri};
use hyper_util::rt::TokioIo;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;

use super::{CONTROL_PATH, Command};
use crate::{Counters, EmulatorError, Fault, FaultId, FaultStatus, StorageProfile};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// Each method has the semantics of the [`Emulator`](crate::Emulator) method of the same name.
#[derive(Clone, Debug)]
pub struct EmulatorClient {
    authority: String,
}

impl EmulatorClient {
    /// `endpoint` has the form `http://HOST:PORT`. No connection is opened until the first call.
    pub fn new(endpoint: &str) -> Result<Self, EmulatorError> {
        let uri = endpoint.parse::<Uri>().ok().filter(|uri| uri.scheme_str() == Some("http") && uri.port().is_some());
        match uri.as_ref().and_then(Uri::authority) {
            Some(authority) => Ok(Self { authority: authority.to_string() }),
            None => Err(EmulatorError::InvalidEndpoint(endpoint.to_owned())),
        }
    }

    pub fn get_endpoint(&self) -> String {
        format!("http://{}", self.authority)
    }

    pub async fn set_profile(&self, profile: StorageProfile) -> Result<(), EmulatorError> {
        self.send_command(Command::SetProfile { profile }).await
    }

    pub async fn set_clock_offset_ms(&self, offset_ms: i64) -> Result<(), EmulatorError> {
        self.send_command(Command::SetClockOffset { offset_ms }).await
    }

    pub async fn add_fault(&self, fault: Fault) -> Result<FaultId, EmulatorError> {
        // JSON would encode a NaN probability as null, which means 1.
        fault.validate_parameters()?;
        self.send_command(Command::AddFault { fault }).await
    }

    pub async fn remove_fault(&self, id: FaultId) -> Result<(), EmulatorError> {
        self.send_command(Command::RemoveFault { id }).await
    }

    pub async fn clear_faults(&self) -> Result<(), EmulatorError> {
        self.send_command(Command::ClearFaults).await
    }

    pub async fn get_fault_status(&self, id: FaultId) -> Result<FaultStatus, EmulatorError> {
        self.send_command(Command::GetFaultStatus { id }).await
    }

    pub async fn get_counters(&self) -> Result<Counters, EmulatorError> {
        self.send_command(Command::GetCounters).await
    }

    pub async fn empty_bucket(&self, bucket: &str) -> Result<(), EmulatorError> {
        self.send_command(Command::EmptyBucket { bucket: bucket.to_owned() }).await
    }

    async fn send_command<T: DeserializeOwned>(&self, command: Command) -> Result<T, EmulatorError> {
        let message = match tokio::time::timeout(REQUEST_TIMEOUT, self.post_command(command)).await {
            Ok(Ok(result)) => return Ok(result),
            Ok(Err(error)) => error.to_string(),
            Err(_) => format!("no response within {REQUEST_TIMEOUT:?}"),
        };
        Err(EmulatorError::Control { endpoint: self.get_endpoint(), message })
    }

    async fn post_command<T: DeserializeOwned>(&self, command: Command) -> Result<T, Box<dyn Error + Send + Sync>> {
        let stream = TcpStream::connect(&self.authority).await?;
        stream.set_nodelay(true)?;
        let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        let body = Full::new(Bytes::from(serde_json::to_vec(&command)?));
        let request = Request::post(CONTROL_PATH).header(HOST, &self.authority).body(body)?;
        let (head, body) = sender.send_request(request).await?.into_parts();
        let body = body.collect().await?.to_bytes();
        if !head.status.is_success() {
            return Err(format!("{}: {}", head.status, String::from_utf8_lossy(&body)).into());
        }
        Ok(serde_json::from_slice(&body)?)
    }
}
