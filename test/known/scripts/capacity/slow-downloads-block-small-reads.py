"""800 clients slowly download a blob of 1,600 MiB. A read of 200 KiB and a listing of 300 names, in the same account, must not wait for them.

The control's crowd downloads a blob of 100 MiB. Either blob names one block many times, only to save room.
"""

import collections
import contextlib
import os
import resource
import socket
import time

from lab import BLOCK_BLOB, CONTROL, MIB, Client, Local, each, in_background, main, need, say, verdict

CROWD, BLOCKS = 800, 25 if CONTROL else 400

downloads: list[socket.socket] = []
statuses: dict[socket.socket, bytes] = {}


def need_open_files(count: int) -> None:
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    need(most >= count, f"it takes {count} open files")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def begin_download(client: Client) -> None:
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
    connection.connect(("127.0.0.1", client.port("blob")))
    connection.sendall(f"GET {client.target('con/video')} HTTP/1.1\r\nHost: 127.0.0.1\r\nx-ms-version: 2021-12-02\r\n\r\n".encode())
    connection.setblocking(False)
    downloads.append(connection)


def read_a_little() -> None:
    for connection in list(downloads):
        with contextlib.suppress(OSError):
            statuses.setdefault(connection, connection.recv(16384)[9:12])


def case() -> bool:
    need_open_files(4 * CROWD)
    client = Local(cpus=2).client()
    client.create_container("con")
    client.insist("blob", "PUT", "con/video?comp=block&blockid=AAAA", os.urandom(4 * MIB))
    client.insist("blob", "PUT", "con/video?comp=blocklist", f"<BlockList>{'<Latest>AAAA</Latest>' * BLOCKS}</BlockList>")
    client.insist("blob", "PUT", "con/photo", os.urandom(200 << 10), BLOCK_BLOB)
    each(lambda n: client.insist("blob", "PUT", f"con/note{n}", b"x", BLOCK_BLOB), range(300))

    in_background(read_a_little, 0.5)
    for _ in range(CROWD):
        begin_download(client)
        time.sleep(0.01)
    time.sleep(10)
    begun = collections.Counter(list(statuses.values()))
    say("The downloads got", dict(begun))
    need(begun[b"200"] >= 100, "too few downloads have begun")
    answers = [answer for _ in range(3) for answer in each(lambda path: client.ask("blob", "GET", path), ["con/photo", "con?restype=container&comp=list"])]
    return verdict(
        all(answer.status == 200 and answer.seconds < 3 for answer in answers),
        "200 at once for the read and the listing, three times",
        [(answer.status, round(answer.seconds, 2)) for answer in answers],
    )


main(case)
