"""A token that lacks a group is admitted by the primary during a planned failover, and ends no membership at either site.
In the control it is sent just before the failover."""
from tokens import *


def case():
    east, west = linked_sites()
    issuer = Issuer(east, west)
    for container, group in ("scans", "staff"), ("notices", "everyone"):
        east.create_container(container)
        east.put_blob(container + "/a")
        east.must("account", "grant", ACCOUNT, "corp/" + group, READER, "--scope", container, quiet=True)
    east.must("account", "grant", ACCOUNT, "corp/everyone", "Storage Blob Delegator", quiet=True)
    time.sleep(4)
    signed, later = delegate(east, issuer.bearer("ann", ["staff", "everyone"])), issuer.bearer("ann", ["everyone"])
    west.await_sync()

    if CONTROL:
        east.do("blob", "GET", "notices/a", **later)
    west.faults(west.storage, sync_delay=SECOND // 2)  # The primary then waits for a few seconds.
    failover = background.submit(east.run, "site", "failover", ACCOUNT, "--to", west.dir)
    need(within(20, lambda: east.ask("blob", "PUT", "notices/b", b"", {"x-ms-blob-type": "BlockBlob"}).status == 503, 0.01), "writes go on")
    answer = None if CONTROL else east.ask("blob", "GET", "notices/a", **later)
    west.faults(west.storage)
    need(failover.result(), "there is no failover")
    if answer and answer.status != 200:
        west.do("blob", "GET", "notices/a", **later)

    time.sleep(8)
    got = reads(west, signed)
    say("Expected 403 for the signature of someone whose token lacked the group, and got", got)
    return got == [403] * 3


main(case)
