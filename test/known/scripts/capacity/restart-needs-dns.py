"""Nodes are listed by names. DNS goes down, and a storage node restarts at the same address. It should rejoin. In the control DNS stays up.

A hosts file, mounted over the system's in the script's own namespace, stands in for DNS.
"""

import contextlib
import http.client
import json
import re
import subprocess
import time
import urllib.parse

from lab import CONTROL, ROOT, STRAKE, main, need, spawn, until, verdict

NAMES = [f"host{n}.strake.test" for n in range(4)]
HOME = ROOT / "cluster"


def publish(names: list[str]) -> None:
    (ROOT / "hosts").write_text("127.0.0.1 localhost\n" + "".join(f"127.0.0.{n + 2} {name}\n" for n, name in enumerate(names)))


def strake(*args: object) -> None:
    done = subprocess.run([STRAKE, *map(str, args)], capture_output=True, text=True, check=False)
    need(done.returncode == 0, done.stderr)


def is_ready(admin: str) -> bool:
    connection = http.client.HTTPConnection(f"127.0.0.{len(NAMES) + 1}", urllib.parse.urlparse(admin).port, timeout=5)
    with contextlib.suppress(OSError, http.client.HTTPException):
        connection.request("GET", "/readyz")
        return connection.getresponse().status == 200
    return False


def case() -> bool:
    publish(NAMES)
    (ROOT / "resolv.conf").write_text("nameserver 127.0.0.1\n")
    for name in "hosts", "resolv.conf":
        subprocess.run(["mount", "--bind", ROOT / name, "/etc/" + name], check=True)
    (ROOT / "machines").write_text("".join(f"{name} r{n}\n" for n, name in enumerate(NAMES)))
    strake("init", "--out", HOME, "--hosts", ROOT / "machines", "--memory", "256MiB", "--no-tls")
    nodes = json.loads((HOME / "cluster.json").read_text())["nodes"]
    for node in nodes:  # Each listens only at its own host's address.
        config = HOME / node["id"] / "node.toml"
        number = next(n for n, name in enumerate(NAMES) if re.search(f"^host = .{name}", config.read_text(), re.MULTILINE))
        config.write_text(re.sub(r"(?m)^listen = .*", f"listen = '127.0.0.{number + 2}'", config.read_text()))
    running = {node["id"]: spawn("node", "--config", HOME / node["id"] / "node.toml") for node in nodes}
    strake("coordinator", "found", "--dir", HOME)
    strake("status", "--wait", "2m", "--dir", HOME)
    last = [node for node in nodes if "frontend" in node["roles"]][-1]
    need(until(30, lambda: is_ready(last["admin"])), "the node is not ready to begin with")
    time.sleep(10)

    if not CONTROL:
        publish([])
    running[last["id"]].terminate()
    running[last["id"]].wait()
    spawn("node", "--config", HOME / last["id"] / "node.toml")
    ready = until(30, lambda: is_ready(last["admin"]))
    return verdict(ready, "the node is ready again", "it is" if ready else "it is not")


main(case)
