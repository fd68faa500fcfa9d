"""9,000 clients write tiny rows through a front-end of 256 MiB. The control has 5,000, who fit in its connections and the kernel's queue."""

import asyncio

from crowd import Group, Member, attempts, need_open_files, run_for
from lab import CONTROL, Client, Local, main, need, verdict

CLIENTS, SECONDS, PROCESSES = 5000 if CONTROL else 9000, 45, 3


async def write(client: Client, number: int) -> None:
    await asyncio.sleep(3 * number / CLIENTS)
    await Member(client, "table", "writes").put_again_and_again(f"rows(PartitionKey='p{number}',RowKey='r')", b'{"v":1}')


def share(client: Client, first: int) -> Group:
    return lambda: (write(client, number) for number in range(first, CLIENTS, PROCESSES))


def case() -> bool:
    need_open_files(16000)
    client = Local(memory="256MiB").client()
    client.create_table("rows")
    late = run_for(SECONDS, *(share(client, first) for first in range(PROCESSES)))
    need(late < 2, "the clients are short of processors")
    waits = [attempt.waited for attempt in attempts["writes"]]
    return verdict(
        max(waits) <= 10 + late,
        "each request that has been sent on an established connection is answered within 10 s",
        f"{sum(wait > 10 for wait in waits)} of {len(waits)} were not, and the longest wait was {max(waits):.1f} s",
    )


main(case)
