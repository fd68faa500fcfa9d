"""East ends its link before west is promoted. It is later linked with north, which is promoted in a drill, and is unlinked
again. A link from west with --discard then wipes east. In the control, east ends that link before north is promoted."""
from stage import *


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
    if CONTROL:
        east.must("site", "unlink", ACCOUNT, quiet=True)
    north.must("site", "promote", ACCOUNT, "--primary-is-lost", quiet=True)
    need(CONTROL or within(30, lambda: east.json("site", "status", ACCOUNT).get("deposed")), "east is not deposed")
    north.stop()
    east.must("site", "unlink", ACCOUNT, quiet=True)
    east.put_blob("scans/only-at-east")

    primary = west if west.run("site", "link", ACCOUNT, "--to", east.dir, "--discard") else east
    say(f"Expected --discard to spare east. The account is at {primary.name}, with the blobs {primary.blobs('scans')}.")
    return primary.blobs("scans") == ["only-at-east"]


main(case)
