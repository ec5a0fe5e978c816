"""Another program has a port of a stopped `holdfast up`. KNOWN_ISSUES.md (up-keeps-its-ports) says to start a copy of the folder then.
That must work after the start that showed the trouble. In the control that start is left out."""
import socket
from lab import *


def main(turn: int) -> None:
    shell(f"'{HOLDFAST}' up --dir here --port 9000 --detach && '{HOLDFAST}' down --dir here")
    with socket.create_server(("127.0.0.1", 9000)):
        if FAULT:
            need(attempt(f"'{HOLDFAST}' up --dir here --detach").returncode, "it started")
        shell(f"'{HOLDFAST}' down --dir here; cp -a here there")
        done = attempt(f"'{HOLDFAST}' up --dir there --detach")
        promise(done.returncode == 0, f"the copy of a stopped folder is refused: {done.stdout}")
