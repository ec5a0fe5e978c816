"""Starts the other systems: three flushed copies each, and a commit waits for two, as in Holdfast.

Each function returns the client's flags. journal/bench-peers.md has the reasons for the settings.
"""

import os
import shutil
import signal
import subprocess
from pathlib import Path

from .processes import free_ports, wait_for

POSTGRES_SETTINGS = """
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 1000
fsync = on
synchronous_commit = on
synchronous_standby_names = 'ANY 1 (*)'
shared_buffers = 4GB
huge_pages = try
wal_buffers = 64MB
max_wal_size = 32GB
checkpoint_timeout = 30min
hot_standby = off
jit = off
plan_cache_mode = force_generic_plan
enable_seqscan = off
enable_bitmapscan = off
enable_hashjoin = off
enable_mergejoin = off
update_process_title = off
"""
SEGMENT_MIB = 64
# Enough for loading 1 GiB and for half a minute's run.
WRITTEN_SEGMENTS = 96
FIRST_UNUSED_SEGMENT = 8


def write_log_ahead(log, user):
    """A server that has been up for a while recycles its log's files. A new one would stall to create each."""
    for number in range(FIRST_UNUSED_SEGMENT, WRITTEN_SEGMENTS):
        path = log / "{:08X}{:08X}{:08X}".format(1, *divmod(number, 4096 // SEGMENT_MIB))
        with open(path, "xb", buffering=0) as segment:
            segment.write(bytes(SEGMENT_MIB << 20))
            os.fsync(segment.fileno())
        if user:
            shutil.chown(path, user)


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
        settings.write(POSTGRES_SETTINGS)
    serve(0)
    primary = ["-h", "127.0.0.1", "-p", port, "-U", "bench"]
    wait_for("PostgreSQL", 60, lambda: succeeds(programs / "pg_isready", *primary))
    for copy in 1, 2:
        run("pg_basebackup", *primary, "-D", f"copy{copy}", "--write-recovery-conf", "--checkpoint=fast")
        serve(copy)
    for copy in range(3):
        write_log_ahead(folder / f"copy{copy}/pg_wal", user)
    return ["--postgres", port]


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
    wait_for("etcd", 60, lambda: all("serving client traffic" in member.log.read_text() for member in members))
    return ["--etcd", ",".join(clients)]
