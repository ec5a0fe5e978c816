//! Just enough HTTP: one GET for each connection, with bounds on everything that a client controls.

use std::io::{self, Read, Write};
use std::net::{IpAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use crate::Tokens;

const MAX_CLIENTS: usize = 64;
const MAX_REQUEST_BYTES: usize = 16 << 10;
const MAX_HEADERS: usize = 64;
const CLIENT_TIMEOUT: Duration = Duration::from_secs(5);
/// A browser asks for these without the token in its page's address. They are the same for every cluster.
const PUBLIC_PATHS: [&str; 2] = ["/page.css", "/page.js"];
const UNAUTHORIZED: &str = "401 Unauthorized";
const HOW_TO_LOG_IN: &str = "Open the link that `holdfast watch` printed, or send `Authorization: Bearer` and the token in \
                             metrics.token, which lies beside the cluster file.\n";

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
pub fn serve(
    listener: TcpListener,
    tokens: Tokens,
    route: impl Fn(&str) -> Option<Response> + Send + Sync + 'static,
) {
    let private = listener.local_addr().is_ok_and(|address| address.ip().is_loopback());
    let site = Arc::new((tokens, route));
    thread::spawn(move || {
        for stream in listener.incoming() {
            match stream {
                // Each client's thread holds one reference.
                Ok(stream) if Arc::strong_count(&site) <= MAX_CLIENTS => {
                    let site = site.clone();
                    let _ = thread::Builder::new().spawn(move || answer(stream, private, &site.0, &site.1));
                }
                Ok(_) => {}
                Err(_) => thread::sleep(Duration::from_millis(100)),
            }
        }
    });
}

fn answer(
    mut stream: TcpStream,
    private: bool,
    tokens: &Tokens,
    route: &impl Fn(&str) -> Option<Response>,
) -> io::Result<()> {
    stream.set_read_timeout(Some(CLIENT_TIMEOUT))?;
    stream.set_write_timeout(Some(CLIENT_TIMEOUT))?;
    let (mut bytes, mut len, start) = (vec![0; MAX_REQUEST_BYTES], 0, Instant::now());
    let outcome = loop {
        let more = stream.read(&mut bytes[len..])?;
        len += more;
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
        let mut request = httparse::Request::new(&mut headers);
        match request.parse(&bytes[..len]) {
            Ok(httparse::Status::Complete(_)) => break respond(&request, private, tokens, route),
            Ok(httparse::Status::Partial) if more > 0 && start.elapsed() < CLIENT_TIMEOUT => {}
            _ => break Err("400 Bad Request"),
        }
    };
    let (status, Response { content_type, body }) = match outcome {
        Ok(response) => ("200 OK", response),
        Err(UNAUTHORIZED) => (UNAUTHORIZED, Response::new("text/plain", HOW_TO_LOG_IN)),
        Err(status) => (status, Response::new("text/plain", status)),
    };
    let head = format!(
        "HTTP/1.1 {status}\r\nContent-Type: {content_type}\r\nContent-Length: {}\r\nCache-Control: no-store\r\n\
         Content-Security-Policy: default-src 'self'; img-src data:\r\nWWW-Authenticate: Bearer\r\nConnection: close\r\n\r\n",
        body.len()
    );
    stream.write_all((head + &body).as_bytes())
}

fn respond(
    request: &httparse::Request,
    private: bool,
    tokens: &Tokens,
    route: &impl Fn(&str) -> Option<Response>,
) -> Result<Response, &'static str> {
    let header = |name| {
        let found = request.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name));
        found.map(|header| String::from_utf8_lossy(header.value))
    };
    let target = request.path.unwrap_or_default();
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    let authorization = header("authorization").unwrap_or_default();
    let bearer = authorization.split_once(' ').filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    let in_query = query.split('&').find_map(|pair| pair.strip_prefix("token="));
    let token = bearer.map(|(_, token)| token.trim()).or(in_query);
    if request.method != Some("GET") {
        Err("405 Method Not Allowed")
    } else if private && header("host").is_some_and(|host| !is_local(&host)) {
        // A web site can point its own name at the loopback address.
        Err("403 Forbidden")
    } else if PUBLIC_PATHS.contains(&path) || token.is_some_and(|token| tokens.admit(token)) {
        route(path).ok_or("404 Not Found")
    } else {
        Err(UNAUTHORIZED)
    }
}

fn is_local(host: &str) -> bool {
    let name = holdfast_transport::split_address(host).map_or(host, |(name, _)| name);
    name == "localhost" || name.parse::<IpAddr>().is_ok()
}
