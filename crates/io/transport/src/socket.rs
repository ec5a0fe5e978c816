//! TCP sockets, tuned so that the kernel's long timeouts do not become the cluster's.

use std::io;
use std::net::{Ipv6Addr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd};
use std::ptr;
use std::time::Duration;

use mio::net::{TcpListener, TcpStream};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

const BACKLOG: i32 = 4096;
/// Finds the idle connections whose other end has vanished.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(20)).with_interval(Duration::from_secs(2));
/// For a dial that waits for a greeting. It has nothing in flight, so only a probe finds that the other machine was reset.
const KEEPALIVE_OF_DIAL: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(1)).with_interval(Duration::from_secs(1));
/// From Linux 6.15. The default, 200 ms, makes two losses in a row look like a dead leader.
const TCP_RTO_MIN_US: libc::c_int = 45;
/// Just above the 40 ms for which the other end may delay an acknowledgement.
const MIN_RETRANSMIT_US: libc::c_int = 50_000;
/// The kernel takes no less than two of its ticks, which are 10 ms at most.
const HASTY_RETRANSMIT_US: [libc::c_int; 2] = [8_000, 20_000];
/// What the kernel holds must all be sent, even if another connection has long since delivered it.
const HASTY_UNSENT_BYTES: u32 = 32 << 10;

/// Listens in the address's own family alone.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = open(address)?;
    if address.ip() == Ipv6Addr::UNSPECIFIED {
        socket.set_only_v6(true)?;
    }
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(TcpListener::from_std(socket.into()))
}

/// Starts to connect.
pub fn dial(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = open(address)?;
    let _ = socket.set_tcp_keepalive(&KEEPALIVE_OF_DIAL);
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

/// A link's own traffic shows whether its other end is there.
pub fn probe_seldom(stream: &TcpStream) {
    let _ = SockRef::from(stream).set_tcp_keepalive(&KEEPALIVE);
}

/// An accepted socket inherits all of these from the listener.
fn open(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    // On a dialling socket too, so that the port it happens to draw cannot keep a node from starting.
    socket.set_reuse_address(true)?;
    socket.set_tcp_nodelay(true)?;
    // The rest only make recovery quicker, and not every kernel has them.
    let _ = socket.set_tcp_keepalive(&KEEPALIVE);
    let _ = socket.set_tcp_thin_linear_timeouts(true);
    set_haste(&socket, false);
    Ok(socket)
}

/// Tunes a socket for heavy loss, or for none. The kernel's delay for acknowledgements follows its wait before a repeat.
pub fn set_haste(socket: &impl AsFd, is_hasty: bool) {
    let set = |value: &libc::c_int| {
        let fd = socket.as_fd().as_raw_fd();
        let len = size_of_val(value) as libc::socklen_t;
        // SAFETY: the pointer and the length describe `value`, which outlives the call.
        unsafe {
            libc::setsockopt(fd, libc::IPPROTO_TCP, TCP_RTO_MIN_US, ptr::from_ref(value).cast(), len) == 0
        }
    };
    if is_hasty {
        // The others take each loss for congestion, and leave room for one segment at a time. This one stays.
        let _ = SockRef::from(socket).set_tcp_congestion(b"bbr");
    }
    let _ = SockRef::from(socket).set_tcp_notsent_lowat(if is_hasty { HASTY_UNSENT_BYTES } else { 0 });
    if !(is_hasty && HASTY_RETRANSMIT_US.iter().any(set)) {
        set(&MIN_RETRANSMIT_US);
    }
}

/// Has congestion control start afresh. BBR takes heavy loss for a limit on the rate, and may keep to a few KB/s for
/// many seconds after the loss is over.
pub fn forget_congestion(stream: &TcpStream) {
    let socket = SockRef::from(stream);
    // Only a change of algorithm does it, and every kernel has this one.
    let _ = socket.tcp_congestion().and_then(|own| {
        socket.set_tcp_congestion(b"reno")?;
        socket.set_tcp_congestion(&own)
    });
}

/// Makes closing discard what is unsent, so that the kernel does not deliver it long after we gave up.
pub fn discard_on_close(stream: &TcpStream) {
    let _ = SockRef::from(stream).set_linger(Some(Duration::ZERO));
}

/// How the kernel is getting on with what we wrote.
pub struct Delivery {
    pub acked_bytes: u64,
    pub all_acked: bool,
    /// The other machine is not answering. That of a paused or busy process does, with a closed window.
    pub unanswered: bool,
    /// How fast congestion control lets it send.
    pub bytes_per_s: u64,
    /// How much longer round trips are than the shortest.
    pub queueing_micros: u32,
    pub segments: Segments,
}

/// Running totals, which wrap.
#[derive(Clone, Copy, Default)]
pub struct Segments {
    /// With data.
    pub sent: u32,
    pub repeated: u32,
    /// Repeats that the other end says it already had: the first copy was late, not lost.
    pub needless: u32,
    /// The bytes that have been sent at least once, and those of them that are acknowledged.
    pub sent_bytes: u64,
    pub acked_bytes: u64,
    /// With data, and those of them that came after a gap.
    pub received: u32,
    pub out_of_order: u32,
}

/// The start of Linux's `struct tcp_info`, which the C libraries declare only in part.
#[derive(Default)]
#[repr(C)]
struct TcpInfo {
    _states: [u8; 2],
    retransmits: u8,
    probes: u8,
    _sizes: [u32; 5],
    unacked: u32,
    _timing: [u32; 10],
    rtt_micros: u32,
    _windows: [u32; 7],
    total_retrans: u32,
    pacing_rate: u64,
    _max_pacing_rate: u64,
    bytes_acked: u64,
    _received: [u32; 4],
    notsent_bytes: u32,
    least_rtt_micros: u32,
    data_segs_in: u32,
    data_segs_out: u32,
    _rates_and_totals: [u64; 5],
    bytes_sent: u64,
    bytes_retrans: u64,
    dsack_dups: u32,
    _reord_seen: u32,
    rcv_ooopack: u32,
}

pub fn delivery(stream: &TcpStream) -> Delivery {
    let mut info = TcpInfo::default();
    let mut len = size_of::<TcpInfo>() as libc::socklen_t;
    // SAFETY: the kernel writes at most `len` bytes to `info`, for which every bit pattern is valid.
    // If the call fails, the zeros read as a connection with nothing wrong.
    unsafe {
        libc::getsockopt(
            stream.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut len,
        );
    }
    Delivery {
        acked_bytes: info.bytes_acked,
        all_acked: info.unacked == 0 && info.notsent_bytes == 0,
        unanswered: info.retransmits > 0 || info.probes > 1,
        bytes_per_s: info.pacing_rate,
        queueing_micros: info.rtt_micros.saturating_sub(info.least_rtt_micros),
        segments: Segments {
            sent: info.data_segs_out,
            repeated: info.total_retrans,
            needless: info.dsack_dups,
            sent_bytes: info.bytes_sent.saturating_sub(info.bytes_retrans),
            acked_bytes: info.bytes_acked,
            received: info.data_segs_in,
            out_of_order: info.rcv_ooopack,
        },
    }
}

/// Raises this process's limit on open files as far as it may, and returns the limit.
pub fn raise_file_limit() -> usize {
    /// Some programs close every possible descriptor before they exec, and inherit our limit.
    const ENOUGH: libc::rlim_t = 65_536;
    let mut limit = libc::rlimit { rlim_cur: 1024, rlim_max: 1024 };
    // SAFETY: both calls get a pointer to a live `rlimit`.
    unsafe {
        libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit);
        let raised = libc::rlimit { rlim_cur: limit.rlim_max.min(ENOUGH).max(limit.rlim_cur), ..limit };
        (if libc::setrlimit(libc::RLIMIT_NOFILE, &raised) == 0 { raised } else { limit }).rlim_cur as usize
    }
}
