//! One HTTP request, with exactly the headers that a test gives.

use std::io::{Read, Write};
use std::net::TcpStream;

/// `line` is the method and the path. Returns the status and the body.
pub fn request(address: &str, line: &str, headers: &[(&str, &str)], body: &str) -> (u16, String) {
    let host = headers.iter().all(|header| header.0 != "Host").then_some(("Host", address));
    let headers: String = headers.iter().chain(&host).map(|(name, value)| format!("{name}: {value}\r\n")).collect();
    let request = format!("{line} HTTP/1.0\r\n{headers}Content-Length: {}\r\n\r\n{body}", body.len());
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    stream.write_all(request.as_bytes()).unwrap();
    stream.read_to_string(&mut response).unwrap();
    (response[9..12].parse().unwrap(), response.split_once("\r\n\r\n").unwrap().1.into())
}
