"""East ends its link before west is promoted. It later fails over to north, and is promoted when that is lost. A link from
west with --discard then wipes east. In the control, north fails over to east before it is lost."""
from stage import *


def fail_over(primary, secondary):
    need(within(60, lambda: primary.run("site", "failover", ACCOUNT, "--to", secondary.dir, quiet=True), 2), "there is no failover")


def case():
    east, west = linked_sites()
    east.create_container("scans")
    west.await_sync()
    east.must("site", "unlink", ACCOUNT, quiet=True)
    west.must("site", "promote", ACCOUNT, "--primary-is-lost", quiet=True)
    west.must("site", "unlink", ACCOUNT, quiet=True)

    north = Cluster("north")
    east.must("site", "link", ACCOUNT, "--to", north.dir, quiet=True)
    north.await_sync()
    fail_over(east, north)
    if CONTROL:
        fail_over(north, east)
    north.stop()
    if not CONTROL:
        east.must("site", "promote", ACCOUNT, "--primary-is-lost", quiet=True)
    east.must("site", "unlink", ACCOUNT, quiet=True)
    east.put_blob("scans/only-at-east")

    primary = west if west.run("site", "link", ACCOUNT, "--to", east.dir, "--discard") else east
    say(f"Expected --discard to spare east. The account is at {primary.name}, with the blobs {primary.blobs('scans')}.")
    return primary.blobs("scans") == ["only-at-east"]


main(case)
