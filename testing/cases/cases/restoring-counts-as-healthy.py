"""A restore is cut short, so that no program can attach until the operator runs it again. `healthy` in `status --json`, and
`holdfast_healthy`, on which the documented alert rests, must not say that all is well."""
from urllib.request import ProxyHandler, build_opener
from lab import *


def main(turn):
    back_up_ones(64)
    cluster = Cluster(3, homes=3).found()
    restore = cluster.begin_restore()

    def has_begun():
        return any(b"\1\0\0\0\0\0\0\0" * 64 in data for _, data in files_in(cluster.dir(0)))

    if FAULT:
        while restore.poll() is None:
            restore.send_signal(signal.SIGSTOP)
            if has_begun() or cluster.status().get("restoring"):
                break
            restore.send_signal(signal.SIGCONT)
            time.sleep(0.01)
        restore.kill()
    restore.wait()
    Path(cluster.file).with_name("metrics.token").write_text("the-monitors-own-token")
    subprocess.Popen([HOLDFAST, "watch", "--cluster", cluster.file, "--listen", "127.0.0.1:9100"], stdout=subprocess.DEVNULL)
    time.sleep(6)
    status = cluster.put([0], 2)
    need(FAULT == (status != "HF_OK"), f"a write got {status}")
    metrics = build_opener(ProxyHandler({})).open("http://127.0.0.1:9100/metrics?token=the-monitors-own-token").read().decode()
    metric, healthy = re.search(r"^holdfast_healthy (\S+)", metrics, re.M)[1], cluster.status()["healthy"]
    verdict = cluster.command("status").stdout.partition(":")[0]
    promise(status == "HF_OK" or metric == "0" and not healthy, f"programs get {status} and `status` says {verdict}, but holdfast_healthy is {metric}, and `healthy` is {healthy}")
