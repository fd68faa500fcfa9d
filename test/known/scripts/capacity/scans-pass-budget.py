"""600 clients query rows by a property that none has, so every answer is tiny. In the control each query names one row.

It shows in about five runs of six.
"""

import collections
import hashlib
import itertools
import json
import time
import urllib.parse

from lab import CONTROL, Client, Local, each, in_background, main, need, random_text, say, verdict

BUDGET_MIB, CLIENTS, BATCHES, SECONDS = 256, 600, 500, 40


def key(number: int) -> str:
    return hashlib.md5(b"%d" % number).hexdigest()


def write(client: Client, batch: int) -> None:
    rows = range(batch * 100, batch * 100 + 100)
    client.put_rows((f"rows(PartitionKey='p',RowKey='{key(row)}')", json.dumps({"text": random_text(9000), "state": "done"})) for row in rows)


def query(client: Client, number: int, end: float) -> list[int]:
    statuses: list[int] = []
    while time.monotonic() < end:
        wanted = "state eq 'stuck'" + (f" and PartitionKey eq 'p' and RowKey eq '{key(number * 80 + len(statuses) % 80)}'" if CONTROL else "")
        statuses.append(client.ask("table", "GET", "rows()?$filter=" + urllib.parse.quote(wanted)).status)
        time.sleep(0.2)
    return statuses


def case() -> bool:
    cluster = Local(memory=f"{BUDGET_MIB}MiB")
    clients = [cluster.client(node) for node in cluster.storage]
    clients[0].create_table("rows")
    each(lambda batch: write(clients[0], batch), range(BATCHES), 2)
    need(max(map(cluster.peak_mib, cluster.storage)) <= BUDGET_MIB, "the writes alone pass the budget")

    end, batches = time.monotonic() + SECONDS, itertools.cycle(range(BATCHES))
    in_background(lambda: write(clients[0], next(batches)), 0.1)  # That is at most 12 MB a second.
    statuses = collections.Counter(itertools.chain(*each(lambda number: query(clients[number % 3], number, end), range(CLIENTS), CLIENTS)))
    say("The queries got", dict(statuses))
    need(statuses[200], "no query is served")
    peaks = [cluster.peak_mib(node) for node in cluster.storage]
    return verdict(max(peaks) <= BUDGET_MIB, f"no node takes over {BUDGET_MIB} MiB", f"peaks of {peaks} MiB")


main(case)
