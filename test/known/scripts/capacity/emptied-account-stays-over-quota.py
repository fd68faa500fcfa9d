"""A small account's queue passes its quota, and is then consumed to the last message. In the control its neighbour has no rows."""

import json
import re
import time
import urllib.parse

from lab import CONTROL, MIB, Client, Local, in_background, main, need, random_text, until, verdict

QUOTA_MIB, NEIGHBOUR_MIB, ITEM_BYTES, PATIENCE = 20, 0 if CONTROL else 200, 22500, 150


def send(client: Client, text: str) -> int:
    return client.ask("queue", "POST", "jobs/messages", f"<QueueMessage><MessageText>{text}</MessageText></QueueMessage>").status


def consume(client: Client) -> None:
    while messages := re.findall("<MessageId>(.*?)<.*?<PopReceipt>(.*?)<", client.insist("queue", "GET", "jobs/messages?numofmessages=32").body.decode()):
        for message, receipt in messages:
            client.insist("queue", "DELETE", f"jobs/messages/{message}?popreceipt={urllib.parse.quote(receipt)}")
    need(client.insist("queue", "GET", "jobs?comp=metadata").headers["x-ms-approximate-messages-count"] == "0", "the queue is not empty")


def case() -> bool:
    cluster = Local()
    large, small = cluster.client(), cluster.new_account("small")
    cluster.must("account", "quota", "small", f"{QUOTA_MIB}MiB")
    large.create_table("rows")
    small.insist("queue", "PUT", "jobs")
    for _ in range(QUOTA_MIB * 3 // 2 * MIB // ITEM_BYTES):
        send(small, random_text(ITEM_BYTES))
    need(until(60, lambda: send(small, "one more") == 403), "the quota does not take hold")
    for row in range(NEIGHBOUR_MIB * MIB // ITEM_BYTES):  # One client, so that the balancer has no reason to split.
        large.insist("table", "PUT", f"rows(PartitionKey='p',RowKey='{row}')", json.dumps({"v": random_text(ITEM_BYTES)}))
        time.sleep(0.002)
    if not CONTROL:
        in_background(lambda: large.ask("table", "PUT", "rows(PartitionKey='p',RowKey='clock')", json.dumps({"v": random_text(ITEM_BYTES)})), 0.02)

    time.sleep(20)  # The backlog waits for its consumers.
    consume(small)
    emptied = time.monotonic()
    accepted = until(PATIENCE, lambda: send(small, "again") == 201, 2)
    return verdict(accepted, "an account that has deleted all that it had may write again", f"accepted: {accepted}, after {time.monotonic() - emptied:.0f} s")


main(case)
