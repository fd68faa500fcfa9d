"""Both sites' clocks are 45 s ahead. The secondary's machines go down, and boot a minute later with right clocks. The primary's
were mended meanwhile, and it took a write and was lost. The Last Sync Time covers that write, which is missing.
In the control only the secondary's processes restart."""
from stage import *


def set_clocks(site, seconds, **state):
    site.faults(site.nodes, clock_offset=seconds * SECOND, **state)
    time.sleep(3)
    need(within(30, lambda: site.run("clock", "accept", quiet=True), 1), "the clocks are not accepted")


def case():
    east, west = linked_sites()
    east.create_container("scans")
    for site in west, east:
        set_clocks(site, 45)
    time.sleep(10)
    west.kill(*west.nodes)
    back = time.monotonic() + 60
    set_clocks(east, 0)
    east.put_blob("scans/late")
    written = time.time()
    east.stop()

    boot = {} if CONTROL else {"boot": "again"}
    west.faults(west.nodes, **boot)
    time.sleep(max(0, back - time.monotonic()))
    west.start(*west.nodes)
    set_clocks(west, 0, **boot)
    time.sleep(8)
    status, last_sync = west.settle("blob", "GET", "scans/late", account=SECONDARY).status, west.last_sync()
    shown = f"{last_sync - written:.0f} s after it" if last_sync else "not shown"
    say(f"An acknowledged write gets {status} at the secondary, and the Last Sync Time is {shown}.")
    return last_sync < written or status == 200


main(case)
