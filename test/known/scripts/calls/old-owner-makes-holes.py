"""This release's command restores a container during a rolling upgrade, while the owners still run 4ec3250f. It succeeds,
and a blob has zeros in place of blocks. In the control, the storage nodes have been upgraded too."""
from stage import *

BLOCKS, BLOCK, KEEP = 4000, 8 << 10, 5


def case():
    cluster, place = Cluster(program=need(os.environ.get("STRAKE_4EC3250F"), "STRAKE_4EC3250F is not set")), FOLDER + "/place"
    cluster.must("account", "protect", ACCOUNT, "--versioning", "--keep-blobs", f"{KEEP}s", quiet=True)
    cluster.create_container("scans")
    blocks = [os.urandom(BLOCK) for _ in range(BLOCKS)]
    each(lambda n: cluster.do("blob", "PUT", f"scans/archive?comp=block&blockid={n:08}", blocks[n]), range(BLOCKS))
    listed = "".join(f"<Latest>{n:08}</Latest>" for n in range(BLOCKS))
    first = cluster.do("blob", "PUT", "scans/archive?comp=blocklist", f"<BlockList>{listed}</BlockList>").headers["x-ms-version-id"]
    cluster.do("blob", "PUT", "scans/archive?comp=metadata", None, {"x-ms-meta-checked": "yes"})
    cluster.do("blob", "DELETE", "scans/archive?versionid=" + first)
    cluster.must("backup", "create", "--to", place, quiet=True)

    cluster.program = STRAKE
    for node in cluster.nodes if CONTROL else cluster.coordinators:
        cluster.kill(node)
        cluster.start(node)
        time.sleep(2)
    cluster.await_serving()
    if not cluster.run("backup", "restore", "--from", place, "--container", "scans", "--as", "restored", quiet=True):
        need(not CONTROL, "the restore fails")
        return cluster.settle("blob", "HEAD", "restored/archive").status == 404
    read = cluster.ask("blob", "GET", "restored/archive")
    got = [read.body[n * BLOCK:(n + 1) * BLOCK] for n in range(BLOCKS)]
    say(f"The restore has succeeded. Expected the blob as it was. A read gets {read.status}, with {got.count(bytes(BLOCK))} blocks of zeros.")
    return got == blocks


main(case)
