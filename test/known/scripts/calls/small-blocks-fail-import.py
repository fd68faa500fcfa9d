"""The source has a blob of 50,000 blocks of 20 bytes. It is copied and can be read, but the final pass fails.
In the control the same bytes are in 5,000 blocks."""
from stage import *


def case():
    c, content, size = Cluster(), os.urandom(1_000_000), 200 if CONTROL else 20
    c.must("account", "create", "old", quiet=True)
    source = dict(account="old", key=c.first_key("old"))
    endpoint = c.nodes[c.storage[0]]["blob"].replace(ACCOUNT, "old")
    os.environ["STRAKE_IMPORT_FROM"] = f"AccountName=old;AccountKey={source['key']};BlobEndpoint={endpoint}"
    c.create_container("logs", **source)
    blocks = {f"{at:08}": content[at:at + size] for at in range(0, len(content), size)}
    each(lambda name: c.do("blob", "PUT", f"logs/a?comp=block&blockid={name}", blocks[name], **source), blocks)
    c.do("blob", "PUT", "logs/a?comp=blocklist", "<BlockList>" + "".join(f"<Latest>{name}</Latest>" for name in blocks) + "</BlockList>", **source)
    c.must("import", ACCOUNT, "--prefix", "blob/", quiet=True)
    need(c.do("blob", "GET", "logs/a").body == content, "the copy differs")
    say("The copy has the right content.")
    final = subprocess.run([STRAKE, "import", ACCOUNT, "--prefix", "blob/", "--final", "--dir", c.dir], capture_output=True, text=True, timeout=400)
    say(f"Expected the final pass to succeed. It exits {final.returncode}:", *final.stdout.splitlines()[-3:], final.stderr.strip())
    return final.returncode == 0


main(case)
