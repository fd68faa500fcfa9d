"""All the machines of both sites reboot, and another account has left one range of the secondary ahead. A lease
then ends as soon as that site is promoted. In the control, the other account is idle."""
from stage import *

BUSY_FOR, LIFE = 18, 15


def case():
    east, west = linked_sites()
    east.create_container("scans")
    east.put_blob("scans/leased")
    east.do("queue", "PUT", "jobs")
    west.await_sync()
    west.must("account", "create", "busy", quiet=True)
    busy = dict(account="busy", key=west.first_key("busy"))
    need(within(30, lambda: west.ask("blob", "PUT", "noise?restype=container", **busy).status == 201), "the account is not served")
    west.split_at("blob", "noise", "a", "--account", "busy")  # One range has the blobs of both accounts, and nothing else.
    west.split_at("queue", "jobs")
    each(lambda site: site.must("clock", "accept", quiet=True), (east, west))  # This only stores the time, as a leader does once a minute.
    east.kill(*east.nodes)
    for _ in range(BUSY_FOR):
        if not CONTROL:
            west.put_blob("noise/b", **busy)
        time.sleep(1)
    west.kill(*west.nodes)
    for site in east, west:
        site.faults(site.nodes, boot="second")
        site.start(*site.nodes)
    east.await_serving()

    def is_replicated():
        return west.ask("blob", "HEAD", "scans/leased", account=SECONDARY).headers.get("x-ms-lease-state") in ("leased", "expired")

    started = time.monotonic()
    east.do("blob", "PUT", "scans/leased?comp=lease", None, {"x-ms-lease-action": "acquire", "x-ms-lease-duration": str(LIFE)})
    need(within(LIFE, is_replicated), "the lease does not reach the secondary")
    east.kill(*east.nodes)
    west.must("site", "promote", ACCOUNT, "--primary-is-lost", quiet=True)
    write = west.settle("blob", "PUT", "scans/leased", b"other", {"x-ms-blob-type": "BlockBlob"})
    age = time.monotonic() - started
    need(age < LIFE - 3, "the lease has run out honestly")
    say(f"After {age:.1f} s of {LIFE}, expected 412 for a write without the lease. Got {write.status}.")
    return write.status == 412


main(case)
