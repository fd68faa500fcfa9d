"""A key is replaced in every node.toml before the upgrade, and two front-ends of four later start with their old files.
A link and a failover give the whole account the replaced key. In the control only one has its old file."""
from configuring import *


def case():
    east, west = Cluster("east", 4, need(os.environ.get("STRAKE_4EC3250F"), "STRAKE_4EC3250F is not set")), Cluster("west")
    configure_keys(east, [EARLIER], east.storage)
    configure_keys(east, [LATER], east.storage)
    east.program = STRAKE
    for node in east.nodes:
        east.kill(node)
        east.start(node)
        time.sleep(2)
    need(within(30, lambda: east.run("upgrade", "finalize", quiet=True), 2), "the upgrade does not end")
    configure_keys(east, [EARLIER], east.storage[:1 if CONTROL else 2])
    if not east.run("site", "link", ACCOUNT, "--to", west.dir):  # A refusal keeps the promise, if mending the files ends it.
        configure_keys(east, [LATER], east.storage[:2])
        east.must("site", "link", ACCOUNT, "--to", west.dir)
    west.await_sync([EARLIER, LATER])
    need(within(60, lambda: east.run("site", "failover", ACCOUNT, "--to", west.dir, quiet=True), 2), "there is no failover")
    got = statuses(west, EARLIER), statuses(west, LATER)
    say(f"Expected the new primary to give 403 for the replaced key, and 200 for the new one. Got {got[0]} and {got[1]}.")
    return got == ([403] * 3, [200] * 3)


main(case)
