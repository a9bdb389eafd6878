//! Opening a socket to a host name, which may have several addresses.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::net::TcpStream;

use crate::NetError;

/// How long an attempt runs alone before the next address is tried beside it.
const ATTEMPT_DELAY: Duration = Duration::from_millis(50);

/// Returns the first successful `handshake` with an address of `host_and_port`. The addresses are tried
/// in cyclic order from `first_index`, so that callers can spread over them.
///
/// If all fail, the error is a permanent one if there is any, and a refused connection only if all are.
pub async fn connect_to_any<T, F: Future<Output = Result<T, NetError>>>(
    host_and_port: &str,
    first_index: usize,
    handshake: impl Fn(TcpStream) -> F,
) -> Result<T, NetError> {
    race_handshakes(tokio::net::lookup_host(host_and_port).await?.collect(), first_index, handshake).await
}

async fn race_handshakes<T, F: Future<Output = Result<T, NetError>>>(
    mut untried: Vec<SocketAddr>,
    first_index: usize,
    handshake: impl Fn(TcpStream) -> F,
) -> Result<T, NetError> {
    let rotation = first_index % untried.len().max(1);
    untried.rotate_left(rotation);
    untried.reverse();
    let handshake = &handshake;
    let (mut attempts, mut errors) = (FuturesUnordered::new(), Vec::new());
    while !untried.is_empty() || !attempts.is_empty() {
        attempts.extend(untried.pop().map(|address| async move { handshake(open_socket(address).await?).await }));
        tokio::select! {
            biased;
            Some(result) = attempts.next() => match result {
                Ok(connection) => return Ok(connection),
                Err(error) => errors.push(error),
            },
            () = tokio::time::sleep(ATTEMPT_DELAY), if !untried.is_empty() => {}
        }
    }
    let error =
        errors.into_iter().max_by_key(|error: &NetError| (error.is_permanent(), !error.is_connection_refused()));
    Err(error.unwrap_or_else(|| io::Error::new(io::ErrorKind::NotFound, "the host name has no address").into()))
}

/// Connects with Nagle's algorithm off. Dropping the socket discards its unsent bytes, which would
/// otherwise share a saturated link with their own copies on the next connection.
pub async fn open_socket(address: SocketAddr) -> io::Result<TcpStream> {
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    stream.set_zero_linger()?;
    Ok(stream)
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn an_address_that_accepts_but_never_answers_is_passed_over() {
        let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let responsive = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = vec![silent.local_addr().unwrap(), responsive.local_addr().unwrap()];
        for first_index in 0..2 {
            let read_byte = |mut stream: TcpStream| async move { Ok(stream.read_u8().await?) };
            let answer = async { responsive.accept().await.unwrap().0.write_u8(7).await.unwrap() };
            let race = async { tokio::join!(race_handshakes(addresses.clone(), first_index, read_byte), answer).0 };
            assert_eq!(tokio::time::timeout(Duration::from_secs(60), race).await.unwrap().unwrap(), 7);
        }
    }
}
