"""An account over its quota deletes its only table, while a neighbour writes one row a second. In the control the neighbour is idle."""

import json
import time

from lab import CONTROL, MIB, Local, in_background, main, need, random_text, until, verdict

QUOTA_MIB, ROW_BYTES, PATIENCE = 20, 22500, 90


def case() -> bool:
    cluster = Local()
    neighbour, small = cluster.client(), cluster.new_account("small")
    neighbour.create_table("rows")
    small.create_table("old")
    for number in range(5 * QUOTA_MIB * MIB // ROW_BYTES):  # One client, so that the balancer has no reason to split.
        small.insist("table", "PUT", f"old(PartitionKey='p',RowKey='{number}')", json.dumps({"v": random_text(ROW_BYTES)}))
        time.sleep(0.002)
    cluster.must("account", "quota", "small", f"{QUOTA_MIB}MiB")
    need(until(60, lambda: small.ask("table", "PUT", "old(PartitionKey='p',RowKey='0')", "{}").status == 403), "the quota does not take hold")
    time.sleep(20)

    if not CONTROL:
        in_background(lambda: neighbour.ask("table", "PUT", "rows(PartitionKey='p',RowKey='clock')", "{}"), 1)
    small.insist("table", "DELETE", "Tables('old')")
    need(json.loads(small.insist("table", "GET", "Tables").body)["value"] == [], "the account still has a table")
    deleted = time.monotonic()
    accepted = until(PATIENCE, lambda: small.ask("table", "POST", "Tables", json.dumps({"TableName": "new"})).status == 201, 1)
    return verdict(accepted, "an account that has nothing may write again after 10 to 20 s", f"accepted: {accepted}, after {time.monotonic() - deleted:.0f} s")


main(case)
