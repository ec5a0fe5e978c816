"""Starts the other systems: three flushed copies each, and a commit waits for two, as in Holdfast. Not so Redis.

Each function returns the client's flags. journal/decisions/bench-peers.md has the reasons for the settings.
"""

import contextlib
import ctypes
import os
import re
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

from .processes import free_ports, say, wait_for

POSTGRES_SETTINGS = """
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 1000
fsync = on
synchronous_commit = on
synchronous_standby_names = 'ANY 1 (*)'
shared_buffers = 4GB
wal_buffers = 64MB
max_wal_size = 32GB
checkpoint_timeout = 30min
hot_standby = off
autovacuum = off
track_counts = off
track_activities = off
jit = off
plan_cache_mode = force_generic_plan
enable_seqscan = off
enable_bitmapscan = off
enable_hashjoin = off
enable_mergejoin = off
update_process_title = off
"""
# Of 2 MiB, for the three servers' buffers.
HUGE_PAGES = 3 * 2300
SEGMENT_MIB = 64
# Enough for loading 1 GiB and for half a minute's run.
WRITTEN_SEGMENTS = 96
FIRST_UNUSED_SEGMENT = 8
SYS_PROCESS_MADVISE, MADV_COLLAPSE = 440, 25


def write_log_ahead(log, user):
    """A server that has been up for a while recycles its log's files. A new one would stall to create each."""
    for number in range(FIRST_UNUSED_SEGMENT, WRITTEN_SEGMENTS):
        path = log / "{:08X}{:08X}{:08X}".format(1, *divmod(number, 4096 // SEGMENT_MIB))
        with open(path, "xb", buffering=0) as segment:
            segment.write(bytes(SEGMENT_MIB << 20))
            os.fsync(segment.fileno())
        if user:
            shutil.chown(path, user)


def allow_huge_pages(workshop):
    """With small pages, each backend takes a fault for each page of the buffers that it touches, which lasts for minutes.

    These are taken only when asked for, and go back when the servers end.
    """
    setting = Path("/proc/sys/vm/nr_overcommit_hugepages")
    try:
        before = setting.read_text()
        setting.write_text(str(int(before) + HUGE_PAGES))
        workshop.afterwards.callback(setting.write_text, before)
    except OSError as error:
        say(f"warning: PostgreSQL is much slower without huge pages, which need root: {error}")
        return "try"
    return "on"


def succeeds(*command, **options):
    return subprocess.run([str(word) for word in command], capture_output=True, **options).returncode == 0


def postgres(workshop):
    programs = max(Path("/usr/lib/postgresql").glob("*/bin/postgres")).parent
    folder, port = workshop.directory, free_ports(3)
    # It refuses to run as root.
    user = "postgres" if os.geteuid() == 0 else None
    if user:
        shutil.chown(folder, user)

    def run(program, *words):
        subprocess.run([programs / program, *map(str, words)], user=user, cwd=folder, check=True,
                       stdout=subprocess.DEVNULL)

    def serve(copy):
        command = [programs / "postgres", "-D", f"copy{copy}", "-p", port + copy]
        workshop.start(f"postgres{copy}", command, user=user, stop_signal=signal.SIGQUIT, forks=True)

    run("initdb", "-D", "copy0", "--username=bench", "--auth=trust", "--locale=C", f"--wal-segsize={SEGMENT_MIB}")
    with open(folder / "copy0/postgresql.conf", "a") as settings:
        settings.write(f"{POSTGRES_SETTINGS}huge_pages = {allow_huge_pages(workshop)}\n")
    serve(0)
    primary = ["-h", "127.0.0.1", "-p", port, "-U", "bench"]
    wait_for("PostgreSQL", 60, lambda: succeeds(programs / "pg_isready", *primary))
    for copy in 1, 2:
        run("pg_basebackup", *primary, "-D", f"copy{copy}", "--write-recovery-conf", "--checkpoint=fast")
        serve(copy)
    for copy in range(3):
        write_log_ahead(folder / f"copy{copy}/pg_wal", user)
    return ["--postgres", port]


def keep_in_huge_pages(pid):
    """Go does not ask for huge pages, and many kernels give none unasked."""
    syscall = ctypes.CDLL(None).syscall
    with contextlib.suppress(OSError):
        process = os.pidfd_open(pid)
        while True:
            for start, end in re.findall(r"^(c[0-9a-f]{9})-(\w+) rw", Path(f"/proc/{pid}/maps").read_text(), re.M):
                # One that fails stops the rest of its range, so they are short.
                for at in range(int(start, 16), int(end, 16), 32 << 20):
                    syscall(SYS_PROCESS_MADVISE, process, (ctypes.c_size_t * 2)(at, 32 << 20), 1, MADV_COLLAPSE, 0)
            time.sleep(0.5)


def is_healthy(url):
    with contextlib.suppress(OSError), urllib.request.urlopen(f"{url}/health", timeout=1) as answer:
        return b"true" in answer.read()


def etcd(workshop):
    first = free_ports(6)
    clients, peers = ([f"http://127.0.0.1:{first + offset + member}" for member in range(3)] for offset in (0, 3))
    members = [
        workshop.start(f"etcd{member}", [
            "env", "GOGC=400", "etcd", f"--name=m{member}", f"--data-dir=copy{member}", "--logger=zap",
            f"--listen-client-urls={clients[member]}", f"--advertise-client-urls={clients[member]}",
            f"--listen-peer-urls={peers[member]}", f"--initial-advertise-peer-urls={peers[member]}",
            "--initial-cluster=" + ",".join(f"m{index}={url}" for index, url in enumerate(peers)),
            f"--quota-backend-bytes={8 << 30}", "--max-txn-ops=512", "--backend-batch-limit=1000",
            "--experimental-backend-bbolt-freelist-type=map"])
        for member in range(3)]
    wait_for("etcd", 60, lambda: all(is_healthy(client) for client in clients))
    for member in members:
        threading.Thread(target=keep_in_huge_pages, args=[member.child.pid], daemon=True).start()
    return ["--etcd", ",".join(clients)]


def redis(workshop):
    """Only the primary flushes before it answers. Its two replicas are not waited for."""
    port = free_ports(3)
    for copy in range(3):
        folder = workshop.directory / f"copy{copy}"
        folder.mkdir()
        role = ["--replicaof", "127.0.0.1", port] if copy else ["--appendonly", "yes", "--appendfsync", "always"]
        workshop.start(f"redis{copy}", [
            "redis-server", "--bind", "127.0.0.1", "--port", port + copy, "--dir", folder, "--save", "",
            "--auto-aof-rewrite-percentage", 0, "--repl-diskless-sync-delay", 0,
            "--client-output-buffer-limit", "replica", 0, 0, 0, *role])

    def replicas_online():
        return subprocess.getoutput(f"redis-cli -p {port} info replication").count("state=online") == 2
    wait_for("Redis", 60, replicas_online)
    return ["--redis", port]
