"""6,000 clients write rows of 63 kB through a node of 1 GiB. In the control the rows have 69 kB. It needs 4 GB of memory."""

import asyncio
import json

from crowd import Member, attempts, need_open_files, run_for, stop
from lab import CONTROL, Client, Local, disk_bytes, main, need, random_text, verdict

BUDGET_MIB, CLIENTS, SECONDS = 1024, 6000, 35
ROW = json.dumps({name: random_text(17250 if CONTROL else 15700) for name in "abc"}).encode()


async def write(client: Client, number: int) -> None:
    await asyncio.sleep(2 * number / CLIENTS)
    await Member(client, "table", "writes").put_again_and_again("rows(PartitionKey='p',RowKey='r')", ROW)


def case() -> bool:
    need_open_files(20000)
    cluster = Local(memory=f"{BUDGET_MIB}MiB", cpus=2)
    client = cluster.client()
    client.create_table("rows")

    def spare_the_machine() -> None:
        if cluster.peak_mib(cluster.storage[0]) > 1.6 * BUDGET_MIB or disk_bytes() > 4.5e9:
            stop()

    run_for(SECONDS, lambda: (write(client, number) for number in range(CLIENTS)), each_second=spare_the_machine)
    need(any(attempt.status == 204 for attempt in attempts["writes"]), "no row is written")
    peaks = [cluster.peak_mib(node) for node in cluster.storage]
    return verdict(max(peaks) <= BUDGET_MIB, f"no node takes over {BUDGET_MIB} MiB", f"peaks of {peaks} MiB")


main(case)
