//! Just enough HTTP: one GET for each connection, with bounds on everything that a client controls.

use std::io::{self, Read, Write};
use std::net::{IpAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

const MAX_CLIENTS: usize = 64;
const MAX_REQUEST_BYTES: usize = 16 << 10;
const MAX_HEADERS: usize = 64;
const CLIENT_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Response {
    content_type: &'static str,
    body: String,
}

impl Response {
    pub fn new(content_type: &'static str, body: impl Into<String>) -> Response {
        Response { content_type, body: body.into() }
    }
}

/// Answers each path with what `route` makes of it, on threads of its own.
pub fn serve(listener: TcpListener, route: impl Fn(&str) -> Option<Response> + Send + Sync + 'static) {
    let private = listener.local_addr().is_ok_and(|address| address.ip().is_loopback());
    let route = Arc::new(route);
    thread::spawn(move || {
        for stream in listener.incoming() {
            match stream {
                // Each client's thread holds one reference.
                Ok(stream) if Arc::strong_count(&route) <= MAX_CLIENTS => {
                    let route = route.clone();
                    let _ = thread::Builder::new().spawn(move || answer(stream, private, &*route));
                }
                Ok(_) => {}
                Err(_) => thread::sleep(Duration::from_millis(100)),
            }
        }
    });
}

fn answer(mut stream: TcpStream, private: bool, route: &impl Fn(&str) -> Option<Response>) -> io::Result<()> {
    stream.set_read_timeout(Some(CLIENT_TIMEOUT))?;
    stream.set_write_timeout(Some(CLIENT_TIMEOUT))?;
    let (mut bytes, mut len, start) = (vec![0; MAX_REQUEST_BYTES], 0, Instant::now());
    let outcome = loop {
        let more = stream.read(&mut bytes[len..])?;
        len += more;
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
        let mut request = httparse::Request::new(&mut headers);
        match request.parse(&bytes[..len]) {
            Ok(httparse::Status::Complete(_)) => break respond(&request, private, route),
            Ok(httparse::Status::Partial) if more > 0 && start.elapsed() < CLIENT_TIMEOUT => {}
            _ => break Err("400 Bad Request"),
        }
    };
    let (status, Response { content_type, body }) = match outcome {
        Ok(response) => ("200 OK", response),
        Err(status) => (status, Response::new("text/plain", status)),
    };
    let head = format!(
        "HTTP/1.1 {status}\r\nContent-Type: {content_type}\r\nContent-Length: {}\r\nCache-Control: no-store\r\n\
         Content-Security-Policy: default-src 'self'; img-src data:\r\nConnection: close\r\n\r\n",
        body.len()
    );
    stream.write_all((head + &body).as_bytes())
}

fn respond(
    request: &httparse::Request,
    private: bool,
    route: &impl Fn(&str) -> Option<Response>,
) -> Result<Response, &'static str> {
    let host = request.headers.iter().find(|header| header.name.eq_ignore_ascii_case("host"));
    if request.method != Some("GET") {
        Err("405 Method Not Allowed")
    } else if private && host.is_some_and(|host| !is_local(&String::from_utf8_lossy(host.value))) {
        // Otherwise any web site could read the page, by pointing its own name at the loopback address.
        Err("403 Forbidden")
    } else {
        request.path.and_then(|path| route(path.split('?').next()?)).ok_or("404 Not Found")
    }
}

fn is_local(host: &str) -> bool {
    let name = holdfast_transport::split_address(host).map_or(host, |(name, _)| name);
    name == "localhost" || name.parse::<IpAddr>().is_ok()
}
