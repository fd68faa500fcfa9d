"""A key is replaced in every node.toml before the upgrade, and one front-end of three later starts with its old file.
A link and a failover give the whole account the replaced key. The control leaves that front-end's file as it is."""
import pathlib
from stage import *


def configure_key(site, key, nodes):
    for node in nodes:
        config = pathlib.Path(site.dir, node, "node.toml")
        config.write_text(re.sub(r"(?m)^keys = .*", f"keys = {[key]}", config.read_text()))
        site.kill(node)
        site.start(node)
        need(within(60, lambda: site.ask("blob", "GET", "?comp=list", via=node, key="AAAA").status == 403), f"{node} does not serve")
        time.sleep(1)


def case():
    east, west = Cluster("east", program=need(os.environ.get("STRAKE_4EC3250F"), "STRAKE_4EC3250F is not set")), Cluster("west")
    old, new = (base64.b64encode(os.urandom(64)).decode() for _ in range(2))
    configure_key(east, old, east.storage)
    configure_key(east, new, east.storage)
    east.program = STRAKE
    for node in east.nodes:
        east.kill(node)
        east.start(node)
        time.sleep(2)
    need(within(30, lambda: east.run("upgrade", "finalize", quiet=True), 2), "the upgrade does not end")
    configure_key(east, new if CONTROL else old, ["r1n1"])
    east.must("site", "link", ACCOUNT, "--to", west.dir, quiet=True)
    west.await_sync([old, new])
    need(within(60, lambda: east.run("site", "failover", ACCOUNT, "--to", west.dir, quiet=True), 2), "there is no failover")
    got = [[west.settle("blob", "GET", "?comp=list", via=node, key=key).status for node in west.storage] for key in (old, new)]
    say(f"Expected the new primary to give 403 for the replaced key, and 200 for the new one. Got {got[0]} and {got[1]}.")
    return got == [[403] * 3, [200] * 3]


main(case)
