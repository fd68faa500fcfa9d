"""5,000 clients of one front-end read and write tiny rows. One more client of that account puts 200 kB twice a second. The control has 500."""

import asyncio
import os
import subprocess

from crowd import Member, attempts, need_open_files, run_for
from lab import CONTROL, Client, Local, main, need, spawn, verdict

CLIENTS, SECONDS, SIZES = 500 if CONTROL else 5000, 40, (100, 200_000)


async def put_alone(client: Client, size: int) -> None:
    member, body = Member(client, "blob", f"puts of {size} bytes"), os.urandom(size)
    while True:
        await asyncio.sleep(0.5 if await member.put(f"files/{size}", body) == 201 else 1)


def longest_refusal(size: int) -> float:
    """Returns the time from the first of a series of failed attempts to the end of the last."""
    longest, since = 0.0, None
    for attempt in attempts[f"puts of {size} bytes"]:
        since = None if attempt.status == 201 else since or attempt.began
        if since:
            longest = max(longest, attempt.began + attempt.connecting + attempt.waited - since)
    return round(longest, 1)


def case() -> bool:
    need_open_files(16000)
    cluster = Local(memory="1GiB")
    client = cluster.client()
    client.create_container("files")
    load = f"--clients {CLIENTS} --objects 20000 --bytes 100 --zipf 0 --duration {SECONDS}s --warmup 3s --cpus 2".split()
    crowd = spawn("bench", "rows", "--connection-string", cluster.description["connection_string"], *load, output=subprocess.PIPE)
    need(any("requests/s" in line for line in crowd.stderr or ()), "the crowd does not start")
    run_for(SECONDS - 2, lambda: (put_alone(client, size) for size in SIZES))
    longest = [longest_refusal(size) for size in SIZES]
    return verdict(max(longest) <= 10, "a client with a blob of its own is not refused for over 10 s", f"puts of {SIZES} bytes were refused for {longest} s on end")


main(case)
