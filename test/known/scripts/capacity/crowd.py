"""Thousands of clients, each with one request at a time on a connection of its own, as coroutines of a few processes."""

import asyncio
import collections
import gc
import multiprocessing
import os
import re
import resource
import socket
import time
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, NamedTuple

from lab import BLOCK_BLOB, Client, need, say

Group = Callable[[], Iterable[Coroutine[Any, Any, None]]]


class Attempt(NamedTuple):
    status: int  # It is 0 if the connection broke, and -1 if the run ended first.
    began: float
    connecting: float
    waited: float  # From its first bytes to its answer.


attempts: dict[str, list[Attempt]] = collections.defaultdict(list)
_stopping = multiprocessing.Event()


def stop() -> None:
    """Ends run_for early."""
    _stopping.set()


def need_open_files(count: int) -> None:
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    need(most >= count, f"it takes {count} open files")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


class Member:
    """Notes each of its attempts under a name."""

    FIRST_BYTES = 8192

    def __init__(self, client: Client, service: str, name: str) -> None:
        self.client, self.name, self.port = client, name, client.port(service)
        headers = client.headers(service) | (BLOCK_BLOB if service == "blob" else {})
        self.headers = "".join(f"{header}: {value}\r\n" for header, value in headers.items())
        self.socket: socket.socket | None = None

    def _connect(self) -> socket.socket:
        if self.socket is None:
            self.socket = socket.socket()
            self.socket.setblocking(False)
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 128 << 10)
            self.socket.connect_ex(("127.0.0.1", self.port))
        return self.socket

    def _close(self) -> None:
        if self.socket:
            self.socket.close()
        self.socket = None

    async def put(self, path: str, body: bytes) -> int:
        loop, began, sent, status = asyncio.get_running_loop(), time.monotonic(), None, -1
        head = f"PUT {self.client.target(path)} HTTP/1.1\r\nHost: 127.0.0.1:{self.port}\r\n{self.headers}Content-Length: {len(body)}\r\n\r\n"
        try:
            connection = self._connect()
            await loop.sock_sendall(connection, head.encode() + body[: self.FIRST_BYTES])  # This goes as soon as there is a connection.
            sent = time.monotonic()
            if len(body) > self.FIRST_BYTES:
                await loop.sock_sendall(connection, memoryview(body)[self.FIRST_BYTES :])
            answer = await _read_head(connection)
            status = int(answer[9:12])
            if b"Connection: close" in answer:
                self._close()
        except (OSError, EOFError):
            status = 0
            self._close()
        finally:
            sent = sent or time.monotonic()
            attempts[self.name].append(Attempt(status, began, sent - began, time.monotonic() - sent))
        return status

    async def put_again_and_again(self, path: str, body: bytes) -> None:
        while True:
            if not 200 <= await self.put(path, body) < 300:
                await asyncio.sleep(1)  # As Retry-After says.


async def _read_head(connection: socket.socket) -> bytes:
    """Reads a whole answer, and returns its head."""
    data = b""
    while True:
        head, ended, body = data.partition(b"\r\n\r\n")
        length = re.search(rb"Content-Length: (\d+)", head)
        if ended and len(body) >= (int(length[1]) if length else 0):
            return head
        more = await asyncio.get_running_loop().sock_recv(connection, 65536)
        if not more:
            raise EOFError
        data += more


async def _run_group(end: float, group: Group) -> tuple[dict[str, list[Attempt]], float, list[str]]:
    tasks, late = [asyncio.create_task(member) for member in group()], 0.0
    while (before := time.monotonic()) < end and not _stopping.is_set() and not all(task.done() for task in tasks):
        await asyncio.sleep(0.1)
        late = max(late, time.monotonic() - before - 0.1)
    for task in tasks:
        task.cancel()
    errors = [repr(result) for result in await asyncio.gather(*tasks, return_exceptions=True) if isinstance(result, Exception)]
    return dict(attempts), late, errors


def run_for(seconds: float, *groups: Group, each_second: Callable[[], None] = lambda: None) -> float:
    """Runs each group in a process of its own. Returns how late any of those was at worst."""
    end, children, lateness = time.monotonic() + seconds, [], 0.0
    for group in groups:
        reader, writer = multiprocessing.Pipe(False)
        if not (pid := os.fork()):
            try:
                attempts.clear()
                gc.disable()
                writer.send(asyncio.run(_run_group(end, group)))
            finally:
                os._exit(0)  # The cluster is the parent's to end.
        writer.close()
        children.append((pid, reader))
    while not all(reader.poll() for _, reader in children):
        time.sleep(1)
        each_second()
    for pid, reader in children:
        noted, late, errors = reader.recv()
        os.waitpid(pid, 0)
        need(not errors, errors[:1])
        lateness = max(lateness, late)
        for name, more in noted.items():
            attempts[name] += more
    say(f"The clients' own processes were late by at most {lateness:.1f} s.")
    for name, noted in attempts.items():
        times = sorted(attempt.connecting + attempt.waited for attempt in noted)
        statuses = dict(collections.Counter(attempt.status for attempt in noted))
        say(f"The {name} got {statuses}. The median took {times[len(times) // 2]:.2f} s, and the longest {times[-1]:.1f} s.")
    return lateness
