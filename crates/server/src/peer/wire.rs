//! A socket to a peer that has proved who it is, with the TLS session on it if there is one.
//!
//! The handshake ran on an async runtime. From here on rustls is driven by hand, because the core thread has none.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use rustix::buffer::spare_capacity;
use tidemark_base::{Format, Formats};
use tokio_rustls::{TlsStream, rustls};

/// The least room offered to one read.
pub const READ_BYTES: usize = 64 << 10;
/// How much is encrypted ahead of the socket, and so the most that one write sends.
const ENCRYPTED_BYTES_MAX: usize = 512 << 10;

/// One run of a node, as it has greeted.
#[derive(Clone, Copy)]
pub struct Process {
    pub id: u64,
    /// That of its cluster file.
    pub placement_number: u32,
}

/// `Read` and `Write` are for a socket that blocks; `receive` and `send` for one that does not.
pub struct Wire {
    pub socket: TcpStream,
    /// That the peer's program knows.
    pub newest_format: Format,
    /// Unless the peer's program is too old to say.
    pub process: Option<Process>,
    /// As the handshake has shown it, or as planned if that is longer.
    pub round_trip: Duration,
    /// If this end has dialed: as the peer's kernel has shown it, which neither a busy peer nor the plan lengthens.
    pub line_round_trip: Duration,
    tls: Option<Box<rustls::Connection>>,
    /// Room for one read. rustls would ask the socket for 4 KiB at a time.
    encrypted: Vec<u8>,
}

impl Wire {
    pub fn plain(socket: TcpStream) -> Self {
        let (newest_format, round_trip) = (Formats::KNOWN.oldest, Duration::ZERO);
        Self {
            socket,
            newest_format,
            process: None,
            round_trip,
            line_round_trip: round_trip,
            tls: None,
            encrypted: Vec::new(),
        }
    }

    pub fn encrypted(stream: TlsStream<tokio::net::TcpStream>) -> io::Result<Self> {
        fn parts<T: Into<rustls::Connection>, S>((socket, tls): (S, T)) -> (S, rustls::Connection) {
            (socket, tls.into())
        }
        let (socket, mut tls) = match stream {
            TlsStream::Client(stream) => parts(stream.into_inner()),
            TlsStream::Server(stream) => parts(stream.into_inner()),
        };
        tls.set_buffer_limit(Some(ENCRYPTED_BYTES_MAX));
        Ok(Self { tls: Some(Box::new(tls)), ..Self::plain(socket.into_std()?) })
    }

    pub fn greeted_by(self, process: Option<Process>, newest_format: Format) -> Self {
        Self { process, newest_format, ..self }
    }

    /// Reads the socket once, and appends all that can be decrypted, even if it came with the handshake. Returns the
    /// number of bytes read.
    pub fn receive(&mut self, input: &mut Vec<u8>) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else { return read_once(&self.socket, input) };
        self.encrypted.clear();
        let received = read_once(&self.socket, &mut self.encrypted)?;
        let mut rest = &self.encrypted[..];
        loop {
            let ready = tls.process_new_packets().map_err(io::Error::other)?.plaintext_bytes_to_read();
            tls.reader().take(ready as u64).read_to_end(input)?;
            if rest.is_empty() {
                return Ok(received);
            }
            if tls.read_tls(&mut rest)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
    }

    /// Writes the socket once. Returns how much of `output` has been taken, and how many bytes were written.
    pub fn send(&mut self, output: &[u8]) -> io::Result<(usize, usize)> {
        let Some(tls) = &mut self.tls else { return unless_busy(self.socket.write(output)).map(|sent| (sent, sent)) };
        Ok((tls.writer().write(output)?, unless_busy(tls.write_tls(&mut self.socket))?))
    }

    /// The peer's, if there is TLS.
    pub fn certificate(&self) -> Option<&[u8]> {
        Some(self.tls.as_ref()?.peer_certificates()?.first()?)
    }

    /// Whether some that `send` has taken is still to be written.
    pub fn has_unsent(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.wants_write())
    }
}

impl Read for Wire {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else { return self.socket.read(buffer) };
        loop {
            tls.process_new_packets().map_err(io::Error::other)?;
            match tls.reader().read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => tls.read_tls(&mut self.socket)?,
                result => return result,
            };
        }
    }
}

impl Write for Wire {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.flush()?;
        match &mut self.tls {
            Some(tls) => tls.writer().write(bytes),
            None => self.socket.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        while let Some(tls) = self.tls.as_mut().filter(|tls| tls.wants_write()) {
            tls.write_tls(&mut self.socket)?;
        }
        Ok(())
    }
}

fn read_once(socket: &TcpStream, buffer: &mut Vec<u8>) -> io::Result<usize> {
    buffer.reserve(READ_BYTES);
    match rustix::io::read(socket, spare_capacity(buffer)) {
        Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
        result => unless_busy(result.map_err(Into::into)),
    }
}

fn unless_busy(result: io::Result<usize>) -> io::Result<usize> {
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => Ok(0),
        result => result,
    }
}
