"""What the scripts beside this file share: clusters on loopback, a small client, and the verdict. It needs only Python's own library."""

import base64
import contextlib
import hashlib
import hmac
import http.client
import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NoReturn, TypeVar

STRAKE, CONTROL = os.path.abspath(sys.argv[1]), "--control" in sys.argv
ROOT, BEGAN = Path(tempfile.mkdtemp(prefix="strake-known-")), time.monotonic()
MIB = 1 << 20
MOST_DISK_BYTES = 6e9
BLOCK_BLOB = {"x-ms-blob-type": "BlockBlob"}

T = TypeVar("T")
R = TypeVar("R")

_processes: list[subprocess.Popen[str]] = []
_clusters: list["Cluster"] = []
_mounts: list[Path] = []


class NotSetUp(Exception):
    """The case could not be brought to the point at which its bug would show."""


def say(*words: object) -> None:
    print(f"{time.monotonic() - BEGAN:4.0f} s ", " ".join(map(str, words)).replace(f"{ROOT}/", ""), flush=True)


def need(condition: object, failure: object) -> None:
    if not condition:
        raise NotSetUp(failure)


def until(seconds: float, check: Callable[[], object], pause: float = 0.5) -> bool:
    """Reports whether check has become true within the time."""
    end = time.monotonic() + seconds
    while not check():
        if time.monotonic() >= end:
            return False
        time.sleep(pause)
    return True


def each(work: Callable[[T], R], items: Iterable[T], threads: int = 8) -> list[R]:
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, items))


def in_background(work: Callable[[], object], pause: float) -> None:
    """Repeats work until the script ends."""

    def repeat() -> None:
        while True:
            work()
            time.sleep(pause)

    threading.Thread(target=repeat, daemon=True).start()


def random_text(length: int) -> str:
    """Returns text that compresses to about so many bytes."""
    return base64.b64encode(os.urandom(length)).decode()


def mount(path: Path, mib: int) -> Path:
    """Makes a disk that can really be filled."""
    path.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m", "disk", path], check=True)
    _mounts.append(path)
    return path


def free_mib(disk: Path) -> int:
    return shutil.disk_usage(disk).free // MIB


def used_mib(*disks: Path) -> int:
    return sum(shutil.disk_usage(disk).used for disk in disks) // MIB


def write_whole(path: Path, text: str) -> None:
    """Replaces a file that a node may be reading."""
    path.with_suffix(".new").write_text(text)
    path.with_suffix(".new").rename(path)


def spawn(*args: str | Path, output: Any = subprocess.DEVNULL, env: Mapping[str, str] | None = None) -> subprocess.Popen[str]:
    """Starts strake, which ends with the script."""
    _processes.append(subprocess.Popen([STRAKE, *args], stdout=output, stderr=output, text=True, env=env))
    return _processes[-1]


def verdict(holds: bool, expected: object, got: object) -> bool:
    say("Expected:", expected)
    say("Got:", got)
    return holds


def main(case: Callable[[], bool]) -> NoReturn:
    """Runs a case, which returns whether the promise holds."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    in_background(_guard_disk, 1)
    code = 2
    try:
        code = 0 if case() else 1
        say("THE BUG SHOWS." if code else "The promise holds.")
    except NotSetUp as failure:
        say("The case could not be set up:", failure)
    except Exception:
        traceback.print_exc()
    finally:
        _end(code)


def disk_bytes() -> int:
    """Returns what the clusters take, besides the disks that have been mounted for them."""
    used = subprocess.run(["du", "-sxB1", ROOT], capture_output=True, text=True, check=False).stdout.split()
    return int(used[0]) if used else 0


def _guard_disk() -> None:
    if disk_bytes() > MOST_DISK_BYTES:
        say("The case takes too much disk.")
        _end(2)


def _end(code: int) -> NoReturn:
    for cluster in _clusters:
        cluster.kill(*cluster.nodes)
    for process in _processes:
        process.terminate()
        process.wait()
    for path in reversed(_mounts):
        subprocess.run(["umount", "-l", path], check=False)
    shutil.rmtree(ROOT, ignore_errors=True)
    sys.stderr.flush()
    os._exit(code)


@dataclass
class Answer:
    """Its status is 0 if none came."""

    status: int
    body: bytes
    headers: Mapping[str, str]
    seconds: float


class Client:
    """Sends requests to one front-end under an account's signature. Each thread has its own connections."""

    def __init__(self, node: Mapping[str, Any], account: str, key: str) -> None:
        self.node, self.account, self._local = node, account, threading.local()
        fields = {"sv": "2021-12-02", "ss": "bqt", "srt": "sco", "sp": "rwdxylacuptf", "se": "2099-01-01T00:00:00Z"}
        signed = "{0}\n{sp}\n{ss}\n{srt}\n\n{se}\n\n\n{sv}\n\n".format(account, **fields).encode()
        signature = base64.b64encode(hmac.digest(base64.b64decode(key), signed, hashlib.sha256)).decode()
        self._signature = urllib.parse.urlencode({**fields, "sig": signature})

    def port(self, service: str) -> int:
        return urllib.parse.urlparse(self.node[service]).port or 0

    def target(self, path: str) -> str:
        return f"/{self.account}/{path}{'&' if '?' in path else '?'}{self._signature}"

    @staticmethod
    def headers(service: str) -> dict[str, str]:
        if service == "table":
            return {"x-ms-version": "2019-02-02", "Content-Type": "application/json", "Accept": "application/json;odata=nometadata"}
        return {"x-ms-version": "2021-12-02"}

    def ask(self, service: str, method: str, path: str, body: str | bytes | None = None, headers: Mapping[str, str] | None = None) -> Answer:
        """Makes one attempt."""
        connections: dict[str, http.client.HTTPConnection] = vars(self._local)
        connection = connections.setdefault(service, http.client.HTTPConnection("127.0.0.1", self.port(service), timeout=30))
        began = time.monotonic()
        try:
            connection.request(method, self.target(path), body, {**self.headers(service), **(headers or {})})
            response = connection.getresponse()
            return Answer(response.status, response.read(), dict(response.headers), time.monotonic() - began)
        except (OSError, http.client.HTTPException) as failure:
            connections.pop(service).close()
            return Answer(0, repr(failure).encode(), {}, time.monotonic() - began)

    def insist(self, service: str, method: str, path: str, body: str | bytes | None = None, headers: Mapping[str, str] | None = None) -> Answer:
        """Repeats a request of the set-up until it succeeds."""
        end = time.monotonic() + 60
        while not 200 <= (answer := self.ask(service, method, path, body, headers)).status < 300:
            need(time.monotonic() < end and not 400 <= answer.status < 500, f"{method} {path} gets {answer.status} {answer.body!r}")
            time.sleep(0.2)
        return answer

    def create_table(self, name: str) -> None:
        self.insist("table", "POST", "Tables", json.dumps({"TableName": name}))

    def create_container(self, name: str) -> None:
        self.insist("blob", "PUT", f"{name}?restype=container")

    def batch(self, method: str, rows: Iterable[tuple[str, str]]) -> tuple[str, str, str, str, dict[str, str]]:
        """Returns the arguments of ask for a batch that puts or deletes rows. Each is a path and its JSON."""
        parts = []
        for path, entity in rows:
            rest = f"Content-Type: application/json\r\nContent-Length: {len(entity)}\r\n\r\n{entity}" if method == "PUT" else "If-Match: *\r\n\r\n"
            parts.append(f"--c\r\nContent-Type: application/http\r\nContent-Transfer-Encoding: binary\r\n\r\n{method} http://host/{self.account}/{path} HTTP/1.1\r\n{rest}\r\n")
        body = f"--b\r\nContent-Type: multipart/mixed; boundary=c\r\n\r\n{''.join(parts)}--c--\r\n--b--\r\n"
        return "table", "POST", "$batch", body, {"Content-Type": "multipart/mixed; boundary=b"}

    def put_rows(self, rows: Iterable[tuple[str, str]]) -> None:
        need(b"HTTP/1.1 204" in self.insist(*self.batch("PUT", rows)).body, "a batch has failed")


class Cluster:
    """What the operator's commands can do with a cluster, however it was started."""

    def __init__(self) -> None:
        self.dir = ROOT / "cluster"
        self.description: dict[str, Any] = {}
        self.nodes: dict[str, dict[str, Any]] = {}
        self.storage: list[str] = []
        _clusters.append(self)

    def _describe(self) -> None:
        self.description = json.loads((self.dir / "cluster.json").read_text())
        self.nodes = {node["id"]: node for node in self.description["nodes"]}
        self.storage = [name for name, node in self.nodes.items() if "blob" in node]

    def client(self, node: str | None = None) -> Client:
        return Client(self.nodes[node or self.storage[0]], self.description["account"], self.description["key"])

    def new_account(self, name: str) -> Client:
        return Client(self.nodes[self.storage[0]], name, self.must("account", "create", name)["keys"][0]["value"])

    def run(self, *args: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([STRAKE, *args, "--dir", self.dir], capture_output=True, text=True, timeout=200, check=False)

    def must(self, *args: str) -> Any:
        """Returns the JSON of a command, which it tries a few times."""
        for _ in range(10):
            if (done := self.run(*args, "--json")).returncode == 0:
                return json.JSONDecoder().raw_decode(done.stdout or "{}")[0]
            time.sleep(1)
        raise NotSetUp(f"strake {' '.join(args)}: {done.stderr.strip()}")

    def verdict(self) -> str:
        """Returns the status's level, and its causes with their codes."""
        try:
            found = json.JSONDecoder().raw_decode(self.run("status", "--all", "--json").stdout)[0]["verdict"]
        except ValueError:
            return "unknown"
        return f"{found['level']}: " + (" ".join(f"[{cause['code']}] {cause['text']}" for cause in found["causes"]) or found["summary"])

    def folder(self, node: str) -> Path:
        return self.dir / node

    def pid(self, node: str) -> int | None:
        with contextlib.suppress(OSError, ValueError):
            pid = int((self.folder(node) / "pid").read_text())
            return pid if str(self.folder(node)) in Path(f"/proc/{pid}/cmdline").read_text() else None
        return None

    def kill(self, *nodes: str) -> None:
        for pid in filter(None, map(self.pid, nodes)):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        until(30, lambda: not any(map(self.pid, nodes)), 0.05)

    def peak_mib(self, node: str) -> int:
        """Returns the most memory that a node has had."""
        return int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{self.pid(node)}/status").read_text())[0]) // 1024


class Local(Cluster):
    """A running cluster from `strake up`, with one storage node in each of three racks. With disk_mib, each has a disk of that size."""

    def __init__(self, memory: str = "512MiB", cpus: int = 1, disk_mib: int = 0) -> None:
        super().__init__()
        self.disks = [mount(self.dir / f"r{rack}n1" / "data", disk_mib) for rack in (1, 2, 3) if disk_mib]
        spawn("up", "--dir", self.dir, "--racks", "3", "--nodes-per-rack", "1", "--allow-faults", "--cpus", str(cpus), "--memory", memory)
        need(until(120, (self.dir / "cluster.json").exists), "the cluster does not start")
        self._describe()


class Deployed(Cluster):
    """A cluster from `strake init`, with a storage node for each rack that is named. Each node runs in a copy of its folder, once start is called."""

    def __init__(self, racks: Sequence[str], *flags: str) -> None:
        super().__init__()
        self.hosts = mount(ROOT / "hosts", 8192)
        self.hard_disks: dict[str, list[Path]] = {}
        self.running: dict[str, subprocess.Popen[str]] = {}
        (ROOT / "hosts.txt").write_text("".join(f"127.0.0.1 {rack}\n" for rack in racks))
        subprocess.run([STRAKE, "init", "--out", self.dir, "--hosts", ROOT / "hosts.txt", "--memory", "256MiB", "--no-tls", *flags], check=True, capture_output=True)
        self._describe()
        for node in self.nodes:
            shutil.copytree(self.dir / node, self.folder(node))

    def folder(self, node: str) -> Path:
        return self.hosts / node

    def ssd(self, node: str) -> Path:
        return self.folder(node) / "data"

    def configure(self, node: str, **settings: object) -> None:
        """Sets settings at the top of a node's node.toml."""
        path = self.folder(node) / "node.toml"
        kept = [line for line in path.read_text().splitlines() if line.partition("=")[0].strip() not in settings]
        write_whole(path, "\n".join([f"{name} = {json.dumps(value)}" for name, value in settings.items()] + kept) + "\n")

    def mount_hard_disk(self, node: str, mib: int) -> Path:
        disks = self.hard_disks.setdefault(node, [])
        disks.append(mount(self.hosts / f"{node}-h{len(disks)}", mib))
        return disks[-1]

    def list_hard_disks(self, node: str, *disks: Path) -> None:
        self.configure(node, hard_disks=[str(disk / "strake") for disk in disks])

    def give_disks(self, node: str, ssd_mib: int, *hard_mib: int) -> None:
        mount(self.ssd(node), ssd_mib)
        if hard_mib:
            self.list_hard_disks(node, *(self.mount_hard_disk(node, mib) for mib in hard_mib))

    def start(self, *nodes: str) -> None:
        for node in nodes:
            self.running[node] = spawn("node", "--config", self.folder(node) / "node.toml", env={**os.environ, "GOMAXPROCS": "2"})

    def pid(self, node: str) -> int | None:
        process = self.running.get(node)
        return process.pid if process and process.poll() is None else None

    def found(self) -> None:
        self.start(*self.nodes)
        self.must("coordinator", "found")
        self.must("status", "--wait", "2m")


class Blobs:
    """Writes blobs of random bytes to one container, through any front-end."""

    def __init__(self, cluster: Cluster) -> None:
        self.clients, self.numbers, self.saved = [cluster.client(node) for node in cluster.storage], itertools.count(), 0
        self.clients[0].create_container("scans")

    def put(self, size: int = MIB) -> int:
        name = f"scans/{random.randrange(16):x}-{next(self.numbers)}"
        return random.choice(self.clients).ask("blob", "PUT", name, os.urandom(size), BLOCK_BLOB).status

    def fill(self, count: int, size: int = MIB) -> None:
        need(all(each(lambda _: until(30, lambda: self.put(size) == 201, 0.25), range(count), 4)), "blobs cannot be written")
        self.saved += count
