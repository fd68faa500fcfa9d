"""Forced recoveries from a coordinator that is behind."""
from tokens import *

PUBLIC = {"x-ms-blob-public-access": "blob"}


def stop_survivor(c):
    """Stops c3, from which a later recovery is made."""
    time.sleep(2)
    c.kill("c3")
    need(within(30, c.leader), "nobody leads")
    time.sleep(3)


def renew_logs(c):
    """Moves every range, which gives it a new log, as time would."""
    for r in c.json("status")["ranges"]:
        c.must("range", "move", str(r["id"]), "--to", next(node for node in c.storage if node != r["owner"]), quiet=True)


def recover(c):
    """Loses the disks of c1 and c2, recovers from c3, and forces the seals that wait."""
    def served():
        status = c.json("status")
        if "seal-waiting" in str(status.get("verdict")):
            c.run("extent", "force-seal", "--accept-data-loss")
        return status.get("ranges") and all(r["state"] == "serving" for r in status["ranges"])

    c.kill(*c.coordinators)
    c.empty_disk("c1", "c2")
    c.start(*c.coordinators)
    time.sleep(1)
    need(within(30, lambda: c.run("coordinator", "recover", "--accept-data-loss", quiet=True), 3), "the recovery fails")
    need(within(90, served, 1), "some range is not served")
    say(f"The coordinators of {c.name} have been recovered from c3.")
