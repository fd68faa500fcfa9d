"""The source releases a blob's hold and deletes it. Once the operator has released the hold here too, passes take that for a client's change.
In the control the source keeps the blob."""
from stage import *


def case():
    c = Cluster()
    c.must("account", "create", "old", quiet=True)
    old = dict(account="old", key=c.first_key("old"))
    endpoint = c.nodes[c.storage[0]]["blob"].replace(ACCOUNT, "old")
    os.environ["STRAKE_IMPORT_FROM"] = f"AccountName=old;AccountKey={old['key']};BlobEndpoint={endpoint}"

    def passes():
        done = subprocess.run([STRAKE, "import", ACCOUNT, "--prefix", "blob/", "--dir", c.dir], capture_output=True, text=True, timeout=200)
        say(f"A pass exits {done.returncode}:", " | ".join(done.stdout.splitlines()))
        return done.returncode == 0

    def hold(value, **who):
        c.do("blob", "PUT", "scans/a?comp=legalhold", None, {"x-ms-legal-hold": value}, **who)

    c.create_container("scans", **old)
    c.put_blob("scans/a", **old)
    hold("true", **old)
    need(passes(), "the first pass fails")
    hold("false", **old)
    if not CONTROL:
        c.do("blob", "DELETE", "scans/a", **old)
    need(not passes(), "the hold is no obstacle")
    hold("false")
    say("Expected the next pass to succeed, since the hold has been released here too.")
    return passes()


main(case)
