"""A public container is deleted while the secondary is down, and 1,260 others are created. The secondary catches up, but a
recovery takes it back, and the container admits anybody again. The control creates 900."""
from recovering import *


def case():
    east, west = linked_sites()
    east.create_container("scans", PUBLIC)
    east.put_blob("scans/a")
    west.await_sync()
    renew_logs(west)
    stop_survivor(west)
    renew_logs(west)

    west.kill(*west.storage)
    east.do("blob", "DELETE", "scans?restype=container")
    each(lambda n: east.create_container(f"tenant{n:04}", PUBLIC), range(900 if CONTROL else 1260))
    time.sleep(8)
    west.start(*west.storage)
    west.await_sync()
    time.sleep(7)
    need(200 not in reads(west, "scans/a", account=SECONDARY), "the delete has not arrived")

    east.stop()
    recover(west)
    time.sleep(10)
    got = reads(west, "scans/a", account=SECONDARY)
    west.must("site", "promote", ACCOUNT, "--primary-is-lost", "--accept-data-loss", quiet=True)
    need(west.blobs("scans") == ["a"], "the recovery has not undone the delete")
    promoted = reads(west, "scans/a")
    say(f"Expected anonymous reads to be refused. They get {got} at the secondary, and {promoted} once it has been promoted.")
    return 200 not in got + promoted


main(case)
