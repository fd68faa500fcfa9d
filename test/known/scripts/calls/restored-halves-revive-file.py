"""The containers of an unfinished rename are restored into another cluster, one by one. A client deletes a file from the first, and the calendar
is then set back. The second restore brings the file back. In the control the calendar stays as it is."""
from lake import *

FILES, PLACE = 1200, FOLDER + "/place"


def back_up_a_rename():
    """Returns the names of the files that are in both directories."""
    c = Cluster(racks=4)
    each(c.create_container, ["old", "new"])
    c.do("blob", "PUT", "old/a?resource=directory")
    each(c.put_blob, [f"old/a/{i:04}" for i in range(FILES)])
    c.move(c.storage[1], "blob", "old", "a")
    c.faults(c.storage, sync_delay=SECOND // 10)
    time.sleep(1)
    background.submit(c.rename, "old/a", "new/a")
    need(within(30, lambda: exists(c, "new/a/0000"), 0.001), "the rename does not begin")
    c.kill(c.storage.pop(0))
    c.faults(c.storage)
    c.must("backup", "create", "--to", PLACE, quiet=True)
    both = set(c.blobs("old", "a/")) & set(c.blobs("new", "a/"))
    c.stop()
    return sorted(need(both, "no file has both names"))


def case():
    deleted = "new/" + back_up_a_rename()[0]
    c = Cluster("other")
    c.must("backup", "restore", "--from", PLACE, "--container", "new", quiet=True)
    c.do("blob", "DELETE", deleted)
    if not CONTROL:
        c.faults(c.nodes, clock_offset=-40 * SECOND)
        time.sleep(3)
        need(within(30, lambda: c.run("clock", "accept"), 1), "the clocks are not accepted")
    if not c.run("backup", "restore", "--from", PLACE, "--container", "old"):
        return not CONTROL
    need(within(90, lambda: len(c.blobs("old", "a/")) <= 1, 1), "the rename is not finished")
    time.sleep(3)
    say(f"Expected {deleted} to stay deleted, and it", "is back." if exists(c, deleted) else "does.")
    return not exists(c, deleted)


main(case)
