"""Overwrites 132 MiB of blobs at 10 MiB/s, in a range that also has three million small rows. The control has 10,000 rows."""

import os
import time

from lab import BLOCK_BLOB, CONTROL, MIB, Local, each, main, say, used_mib, verdict

ROWS, LIVE_MIB, MIB_PER_SECOND, SECONDS = 10_000 if CONTROL else 3_000_000, 132, 10, 150
BOUND_MIB = 1.5 * 3 * LIVE_MIB + 3 * 128 + 3 * 35 * MIB_PER_SECOND


def case() -> bool:
    cluster = Local(disk_mib=1500)
    client = cluster.client()
    client.create_table("rows")
    client.create_container("scans")
    cluster.must("balancer", "off")  # Only while months of light use are done in a minute.
    each(lambda n: client.put_rows((f"rows(PartitionKey='p{n % 1000}',RowKey='{n}-{row}')", "{}") for row in range(100)), range(ROWS // 100), 4)
    time.sleep(20)
    cluster.must("balancer", "on")
    before, peak, began, data = used_mib(*cluster.disks), 0, time.monotonic(), os.urandom(MIB)
    say(f"{ROWS} rows take {before} MiB, which is not counted below.")
    for put in range(SECONDS * MIB_PER_SECOND):
        time.sleep(max(0, began + put / MIB_PER_SECOND - time.monotonic()))
        client.insist("blob", "PUT", f"scans/{put % LIVE_MIB}", data, BLOCK_BLOB)
        peak = max(peak, used_mib(*cluster.disks) - before)
        if peak > 1.5 * BOUND_MIB:
            break
    return verdict(
        peak <= BOUND_MIB,
        f"at most {BOUND_MIB:.0f} MiB: 1.5 times three copies, 128 MiB for each node, and three copies of 35 s of writes",
        f"{peak} MiB within {time.monotonic() - began:.0f} s",
    )


main(case)
