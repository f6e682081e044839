//! Holds a bounded number of connections that have yet to prove anything.
//!
//! If a full lobby made newcomers wait, a stranger could keep every peer and operator out just by connecting and
//! saying nothing. So a newcomer always gets in, and the address that holds the most places gives up its oldest.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use axum::serve::Listener;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

/// Runs `attend` on a task for each connection, for ever. A task may be dropped at any `await`, to make room.
pub async fn serve<Work>(mut listener: TcpListener, places: usize, attend: impl Fn(TcpStream, SocketAddr) -> Work)
where
    Work: Future<Output = ()> + Send + 'static,
{
    let mut guests: Vec<Guest> = Vec::new();
    loop {
        // This one waits and tries again when there are no file descriptors left.
        let (stream, address) = Listener::accept(&mut listener).await;
        guests.retain(|guest| !guest.task.is_finished());
        if guests.len() >= places {
            let evicted = guests.remove(oldest_of_busiest_address(&guests)).task;
            evicted.abort();
            // Its socket is closed only once it has ended.
            let _ = evicted.await;
        }
        guests.push(Guest { address: address.ip(), task: tokio::spawn(attend(stream, address)) });
    }
}

struct Guest {
    address: IpAddr,
    task: JoinHandle<()>,
}

/// `guests` are in order of arrival.
fn oldest_of_busiest_address(guests: &[Guest]) -> usize {
    let mut places_held = BTreeMap::<IpAddr, usize>::new();
    for guest in guests {
        *places_held.entry(guest.address).or_default() += 1;
    }
    let most = places_held.values().max();
    guests.iter().position(|guest| places_held.get(&guest.address) == most).expect("a full lobby has guests")
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpSocket;

    use super::*;

    async fn call(lobby: SocketAddr, from: &str) -> TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(format!("{from}:0").parse().unwrap()).unwrap();
        socket.connect(lobby).await.unwrap()
    }

    async fn is_answered(stream: &mut TcpStream) -> bool {
        stream.write_u8(7).await.is_ok() && stream.read_u8().await.is_ok()
    }

    #[tokio::test]
    async fn a_silent_crowd_displaces_only_its_own() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let lobby = listener.local_addr().unwrap();
        tokio::spawn(serve(listener, 4, async |mut stream, _| {
            if let Ok(byte) = stream.read_u8().await {
                let _ = stream.write_u8(byte).await;
            }
        }));
        let mut early = call(lobby, "127.0.0.2").await;
        let mut crowd = Vec::new();
        for _ in 0..20 {
            crowd.push(call(lobby, "127.0.0.3").await);
        }
        assert!(is_answered(&mut call(lobby, "127.0.0.4").await).await);
        assert!(is_answered(&mut early).await);
        assert!(!is_answered(&mut crowd[0]).await);
    }
}
