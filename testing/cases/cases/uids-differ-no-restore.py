"""The package's `useradd --system` gives the nodes' user another number on each machine, so the shared folder is open to all (1777).
Two points are taken, with a restart of one node between. Both succeed. The second must restore into a new cluster on the same machines.
In the control the numbers are the same."""
from lab import *
import lab
WORDS = [nth * STRIPE for nth in range(12)]


def found(name, homes):
    c = Cluster(3, homes=homes, name=name)
    for id in range(3):
        uid, home = 990 + id * FAULT, f"/run/site/{name}{id}"
        shell(f"install -d -o {uid} -g {uid} -m 700 {home}")
        need(c.command(f"grant node --id {id} --out {home}/node.toml").returncode == 0, "the grant failed")
        shell(f"chown {uid} {home}/node.toml")
        line = f"setpriv --reuid {uid} --regid {uid} --clear-groups env -C {home} XDG_STATE_HOME={home} /run/site/holdfast node --cluster {home}/node.toml"
        c.lines[id] = [*on(id), *line.split(), "--id", str(id), "--dir", f"{home}/data"]
    c.start_again(0, 1, 2)
    need(c.is_healthy(), "not healthy")
    return c


def main(turn):
    os.umask(0o022)
    shell(f"mkdir /run/site && cp '{lab.HOLDFAST}' /run/site && install -d -m 1777 /run/site/backups")
    c = found("c", 6)
    need(c.put(WORDS, 1) == "HF_OK" and c.command("backup --to /run/site/backups").returncode == 0, "no first point")
    c.kill(1)
    time.sleep(2)
    c.start_again(1)
    need(c.is_healthy(), "not healthy")
    need(c.put(WORDS, 2) == "HF_OK" and c.command("backup --to /run/site/backups").returncode == 0, "no second point")
    stranger = "setpriv --reuid 54321 --regid 54321 --clear-groups"
    readable = attempt(f"{stranger} find /run/site/backups -type f -readable 2>/dev/null").stdout
    promise(not readable, f"a user with no key finds {readable}")
    c.stop_all()
    new = found("new", 4)
    done = new.command("restore --from /run/site/backups")
    promise(done.returncode == 0, "the point cannot be restored: " + last_line(done.stdout))
    promise(new.get(WORDS) == [2] * 12, "wrong data")
