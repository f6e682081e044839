//! Serves a port whose connections count against a [`ConnectionLimiter`] for as long as they are being served.

use std::net::SocketAddr;

use axum::serve::Listener;
use tidemark_front::ConnectionLimiter;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

/// Runs `handle` on a task for each connection, for ever. A task may be dropped at any `await`, to make room.
pub async fn serve<Work>(
    mut listener: TcpListener,
    port: &'static str,
    capacity: usize,
    handle: impl Fn(TcpStream, SocketAddr) -> Work,
) where
    Work: Future<Output = ()> + Send + 'static,
{
    let (limiter, mut tasks) = (ConnectionLimiter::new(port, capacity), JoinSet::new());
    loop {
        // An evicted connection's socket is closed only once its task has ended.
        while tasks.len() > capacity {
            tasks.join_next().await;
        }
        // This one waits and tries again when there are no file descriptors left.
        let (stream, address) = Listener::accept(&mut listener).await;
        let (pending, work) = (limiter.admit(address.ip().into()), handle(stream, address));
        tasks.spawn(async move { pending.unless_evicted(work).await });
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpSocket;

    use super::*;

    async fn call(address: SocketAddr, from: &str) -> TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(format!("{from}:0").parse().unwrap()).unwrap();
        socket.connect(address).await.unwrap()
    }

    async fn is_answered(stream: &mut TcpStream) -> bool {
        stream.write_u8(7).await.is_ok() && stream.read_u8().await.is_ok()
    }

    #[tokio::test]
    async fn a_silent_crowd_displaces_only_its_own() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(serve(listener, "test", 4, async |mut stream, _| {
            if let Ok(byte) = stream.read_u8().await {
                let _ = stream.write_u8(byte).await;
            }
        }));
        let mut early = call(address, "127.0.0.2").await;
        let mut crowd = Vec::new();
        for _ in 0..20 {
            crowd.push(call(address, "127.0.0.3").await);
        }
        assert!(is_answered(&mut call(address, "127.0.0.4").await).await);
        assert!(is_answered(&mut early).await);
        assert!(!is_answered(&mut crowd[0]).await);
    }
}
