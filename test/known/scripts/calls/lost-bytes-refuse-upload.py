"""A blob loses bytes, and is backed up and restored. An upload in blocks, all of them new, cannot replace it.
The control replaces it in the cluster that lost the bytes."""
import glob, pathlib
from stage import *


def causes(c):
    return [cause["code"] for cause in c.json("status").get("verdict", {}).get("causes") or []]


def files_with(c, node, content):
    """Lists a node's replicas that hold some bytes."""
    def holds(path):
        with contextlib.suppress(OSError):
            return content in pathlib.Path(path).read_bytes()

    return list(filter(holds, glob.glob(f"{c.dir}/{node}/data/**/extents/*", recursive=True)))


def spoil(c, node, content):
    """Flips a byte of some content in a node's replica."""
    path = need(within(30, lambda: files_with(c, node, content)), f"{node} has no such replica")[0]
    with open(path, "r+b") as file:
        file.seek(file.read().index(content))
        file.write(bytes([content[0] ^ 0xFF]))
        file.flush()
        os.fsync(file.fileno())


def lose_two_disks(c, spoiled):
    """Loses the disks of two racks of three, while the third has a bad block. The operator then forces the seals."""
    time.sleep(2)
    for pid in list(map(c.pid, c.storage)):  # Or else the last to die could answer a fence, and no seal would wait.
        os.kill(pid, signal.SIGSTOP)
    c.kill(*c.storage)
    c.empty_disk("r1n1", "r2n1")
    spoil(c, "r3n1", spoiled)
    c.start(*c.storage)
    need(within(30, lambda: "seal-waiting" in causes(c), 1), f"no seal waits: {c.json('status').get('verdict')}")
    c.run("verify", quiet=True)

    def healthy():
        if "seal-waiting" in causes(c):
            c.run("extent", "force-seal", "--accept-data-loss")
        return not causes(c)

    need(within(45, healthy, 1), f"the status reports {causes(c)}")
    c.await_serving()


def case():
    c, content = Cluster(), os.urandom(4 << 20)
    c.create_container("scans")
    c.put_blob("scans/a", content)
    lose_two_disks(c, spoiled=content[3_000_000:3_000_016])
    if not CONTROL:
        c.must("backup", "create", "--to", FOLDER + "/place", quiet=True)
        c.stop()
        c = Cluster("restored")
        c.run("backup", "restore", "--from", FOLDER + "/place")  # It fails, and names the blob.
    c.do("blob", "HEAD", "scans/a")
    need(c.ask("blob", "GET", "scans/a").body != content, "no bytes have been lost")
    c.do("blob", "PUT", "scans/a?comp=block&blockid=AAAA", content)
    commit = c.settle("blob", "PUT", "scans/a?comp=blocklist", "<BlockList><Uncommitted>AAAA</Uncommitted></BlockList>")
    say(f"Expected Put Block List to get 201, and it gets {commit.status} {commit.code}.")
    return commit.status == 201 and c.do("blob", "GET", "scans/a").body == content


main(case)
