"""Disks take 0.1 s to sync, and 200 clients upload 8 MiB each, again after every 503. In the control 8 clients do the same uploads."""

import asyncio
import os

from crowd import Member, attempts, run_for, stop
from lab import CONTROL, MIB, Client, Local, main, verdict

UPLOADS, CLIENTS, ENOUGH, SECONDS = 200, 8 if CONTROL else 200, 40, 120
BODY = os.urandom(8 * MIB)


def stored() -> int:
    return sum(attempt.status == 201 for attempt in attempts["uploads"])


async def upload(client: Client, number: int) -> None:
    member = Member(client, "blob", "uploads")
    for blob in range(number, UPLOADS, CLIENTS):
        while await member.put(f"files/{blob}", BODY) != 201:
            await asyncio.sleep(1)  # As Retry-After says.
        if stored() >= ENOUGH:
            stop()


def case() -> bool:
    cluster = Local()
    client = cluster.client()
    client.create_container("files")
    cluster.slow_syncs(0.1)
    run_for(SECONDS, lambda: (upload(client, number) for number in range(CLIENTS)))
    return verdict(stored() >= ENOUGH, f"at least {ENOUGH} uploads succeed in {SECONDS} s, which takes 8 clients about 15 s", f"{stored()} succeeded")


main(case)
