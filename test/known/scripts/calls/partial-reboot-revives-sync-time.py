"""Both sites' clocks are 25 s ahead. The secondary stops for 35 s, in which its clocks are mended, and all its machines but one
reboot. The primary's were mended too, and it took a write and was lost. The Last Sync Time covers that write, which is missing.
In the control all the machines reboot."""
from stage import *


def accept_clocks(site):
    time.sleep(3)
    need(within(30, lambda: site.run("clock", "accept", quiet=True), 1), "the clocks are not accepted")


def case():
    east, west = linked_sites()
    east.create_container("scans")
    for site in west, east:
        site.faults(site.nodes, clock_offset=25 * SECOND)
        accept_clocks(site)
    time.sleep(10)
    west.kill(*west.nodes)
    back = time.monotonic() + 35
    east.faults(east.nodes)
    accept_clocks(east)
    east.put_blob("scans/late")
    written = time.time()
    east.stop()

    west.faults(west.nodes, boot="again")
    if not CONTROL:
        west.faults(west.storage[:1])
    time.sleep(max(0, back - time.monotonic()))
    west.start(*west.nodes)
    accept_clocks(west)
    time.sleep(8)
    status, last_sync = west.settle("blob", "GET", "scans/late", account=SECONDARY).status, west.last_sync()
    shown = f"{last_sync - written:.0f} s after it" if last_sync else "not shown"
    say(f"An acknowledged write gets {status} at the secondary, and the Last Sync Time is {shown}.")
    return last_sync < written or status == 200


main(case)
