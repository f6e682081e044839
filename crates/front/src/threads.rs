//! Gives each new connection to the thread that has the fewest.

use std::sync::Arc;

use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::task::JoinSet;

/// Each connection holds a reference to its thread, so those count them.
pub struct Threads(Vec<Arc<Handle>>);

impl Threads {
    pub fn new(mut runtimes: Vec<Handle>) -> Self {
        if runtimes.is_empty() {
            runtimes.push(Handle::current());
        }
        Self(runtimes.into_iter().map(Arc::new).collect())
    }

    /// All long runs use this one's pool of threads, so that the node has no more of those than can run at once.
    pub fn first(&self) -> &Handle {
        &self.0[0]
    }

    /// If the socket cannot be moved, it is closed.
    pub fn spawn<Served: Future<Output = ()> + Send>(
        &self,
        connections: &mut JoinSet<()>,
        stream: TcpStream,
        serve: impl FnOnce(TcpStream) -> Served + Send + 'static,
    ) {
        let thread = self.0.iter().min_by_key(|thread| Arc::strong_count(thread)).expect("there is at least one");
        let (place, stream) = (thread.clone(), stream.into_std());
        let task = async move {
            let _place = place;
            match stream.and_then(TcpStream::from_std) {
                Ok(stream) => serve(stream).await,
                Err(error) => tracing::debug!(%error, "cannot hand a client to its thread"),
            }
        };
        connections.spawn_on(task, thread);
    }
}
