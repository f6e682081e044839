//! A caller with no credential, at every port of every node.

use std::io::Write;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::site::Site;

/// How many connections it keeps open at each port. The oldest is closed to make way for the next.
const CONNECTIONS: usize = 80;

pub fn attack(site: &Site, duration: Duration) {
    std::thread::scope(|scope| {
        for (seed, port) in site.ports().into_iter().enumerate() {
            scope.spawn(move || pester(port, seed as u64, Instant::now() + duration));
        }
    });
}

fn pester(port: u16, seed: u64, until: Instant) {
    let (mut random, mut open) = (ChaCha8Rng::seed_from_u64(seed), std::collections::VecDeque::new());
    let startup = |length: u32, code: u32| [length.to_be_bytes(), code.to_be_bytes()].concat();
    let login = [&startup(41, 3 << 16)[..], b"user\0tidemark\0database\0tidemark\0\0"].concat();
    let openings = [
        Vec::new(),
        // A login whose password is to be 2 GB long, a startup message of that size, a request for TLS, and a cancel request.
        [&login[..], b"p\x7f\xff\xff\xff"].concat(),
        startup(0x7fff_ffff, 3 << 16),
        startup(8, 80_877_103),
        startup(16, 80_877_102),
        // The start of a TLS handshake, and of two HTTP requests.
        b"\x16\x03\x01\x40\x00\x01\x00\xff\xff".to_vec(),
        b"GET /metrics HTTP/1.1\r\nHost: a\r\n\r\n".repeat(20),
        b"POST /faults HTTP/1.1\r\nHost: a\r\nContent-Length: 2000000000\r\n\r\n".to_vec(),
    ];
    for (opening, garbage_bytes) in openings.iter().cycle().zip([0, 8, 100_000].into_iter().cycle()) {
        if Instant::now() >= until {
            break;
        }
        let Ok(mut stream) = TcpStream::connect(("127.0.0.1", port)) else { continue };
        let mut garbage = vec![0; garbage_bytes];
        random.fill_bytes(&mut garbage);
        stream.set_nonblocking(true).unwrap();
        let _ = stream.write(&[&opening[..], &garbage].concat());
        open.push_front(stream);
        open.truncate(CONNECTIONS);
        // Any faster, and a long run would use up the machine's ports.
        std::thread::sleep(Duration::from_millis(5));
    }
}
