"""Fills a cluster with rows, and deletes them in batches, as `strake status` advises. The control deletes their table at once."""

import functools
import hashlib
from collections.abc import Iterable

from lab import CONTROL, Client, Local, each, free_mib, main, need, say, until, verdict

PARTITIONS, PATIENCE = 1000, 90


def batch(client: Client, method: str, number: int) -> bool:
    """Writes or deletes 100 rows that have only keys, and reports whether that was applied."""
    keys = (hashlib.shake_128(b"%d/%d" % (number, row)).hexdigest(100) for row in range(100))
    answer = client.ask(*client.batch(method, ((f"index(PartitionKey='p{number % PARTITIONS}',RowKey='{key}')", "{}") for key in keys)))
    return answer.status == 202 and (b"HTTP/1.1 204" in answer.body or (method == "DELETE" and b"HTTP/1.1 404" in answer.body))


def send_batches(client: Client, method: str, numbers: Iterable[int], patience: float) -> tuple[list[int], bool]:
    """Sends batches from four threads until one has been refused for so long. Returns those that were applied, and whether that is all."""
    left = iter(numbers)
    done: list[int] = []
    refused: list[int] = []

    def send(_: int) -> None:
        for number in left:
            if refused or not until(patience, functools.partial(batch, client, method, number), 0.2):
                refused.append(number)
                return
            done.append(number)

    each(send, range(4))
    return done, not refused


def case() -> bool:
    cluster = Local(disk_mib=400)
    client = cluster.client()
    client.create_table("index")
    client.create_table("other")
    written, _ = send_batches(client, "PUT", range(10**6), 10)
    need("full" in cluster.verdict(), "the cluster is not full")
    say(f"The cluster is full, with {len(written) * 100} rows.")
    served = True
    if not CONTROL:
        deleted, served = send_batches(client, "DELETE", written[: len(written) // 2], 30)
        say(f"{len(deleted) * 100} rows were deleted.")
    dropped = until(PATIENCE, lambda: client.ask("table", "DELETE", "Tables('index')").status in (204, 404), 1)
    writes = dropped and until(150, lambda: client.ask("table", "PUT", "other(PartitionKey='a',RowKey='b')", "{}").status == 204, 5)
    say("The disks have so many MiB free:", [free_mib(disk) for disk in cluster.disks])
    return verdict(
        served and writes,
        "a full cluster serves deletes, and takes writes again once its only large table is gone",
        f"deletes of rows served: {served}; Delete Table served: {dropped}; writes again: {writes}",
    )


main(case)
