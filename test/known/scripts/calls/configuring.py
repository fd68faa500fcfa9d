"""Keys that come from the front-ends' configuration."""
import pathlib
from stage import *

EARLIER, LATER = (base64.b64encode(os.urandom(64)).decode() for _ in range(2))


def configure_keys(c, keys, nodes):
    """Edits each node's file, and restarts it."""
    for node in nodes:
        config = pathlib.Path(c.dir, node, "node.toml")
        config.write_text(re.sub(r"(?m)^keys = .*", f"keys = {keys}", config.read_text()))
        c.kill(node)
        c.start(node)
        need(within(60, lambda: c.ask("blob", "GET", "?comp=list", via=node, key="AAAA").status == 403), f"{node} does not serve")
        time.sleep(1)


def statuses(c, key):
    return [c.settle("blob", "GET", "?comp=list", via=node, key=key).status for node in c.storage]
