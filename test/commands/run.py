#!/usr/bin/env python3
"""Applies files and renews certificates all through a run of strake chaos: run.py PATH_TO_STRAKE [FLAGS OF CHAOS]

A command that a fault stops is run again. Once an apply has succeeded, no front-end may take the key that it replaced,
or lack the container that it made. The directory is kept if anything fails.
"""
import base64, hashlib, hmac, http.client, json, os, random, shutil, ssl, subprocess, sys, tempfile, time, urllib.parse
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

STRAKE, WORK, PORT = os.path.abspath(sys.argv[1]), tempfile.mkdtemp(prefix="strake-commands-"), 13000
DIR, counts = WORK + "/cluster", Counter()


def strake(*args, interrupted=False):
    """Returns the command's JSON, or None if it has failed or been killed."""
    try:
        done = subprocess.run([STRAKE, *args, "--dir", DIR, "--json"], capture_output=True, text=True, timeout=random.uniform(0.02, 0.3) if interrupted else 300)
    except subprocess.TimeoutExpired:
        assert interrupted, f"{args} hangs"
        counts[args[0] + " killed"] += 1
        return None
    counts[args[0] + (" failed" if done.returncode else " succeeded")] += 1
    if done.returncode:
        print(time.strftime("%T"), args[0], done.stderr.strip().rpartition("\n")[2][:300], file=failures, flush=True)
        return None
    return json.loads(done.stdout)


def list_blobs(frontend, container, key):
    """Returns the status, or None if there is no answer."""
    terms = dict(sp="l", ss="b", srt="c", st="2000-01-01", se="2100-01-01", sv="2022-11-02")
    text = "\n".join(["declared", "l", "b", "c", terms["st"], terms["se"], "", "", terms["sv"], "", ""])
    query = urllib.parse.urlencode(dict(terms, restype="container", comp="list", sig=base64.b64encode(hmac.digest(base64.b64decode(key), text.encode(), hashlib.sha256))))
    connection = http.client.HTTPSConnection(frontend.netloc, timeout=2, context=ssl.create_default_context(cafile=DIR + "/ca.pem"))
    try:
        connection.request("GET", f"/declared/{container}?{query}")
        return connection.getresponse().status
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()


def keep_applying():
    """Each file has a new key, container, rule and subscription."""
    number, former = 0, None
    while chaos.poll() is None:
        number, key, path = number + 1, base64.b64encode(os.urandom(64)).decode(), WORK + "/accounts.toml"
        with open(WORK + "/key", "w") as file:
            file.write(key)
        with open(path, "w") as file:
            file.write(f"[[accounts]]\nname = 'declared'\nkeys = ['file:key']\nkeep_blobs = '{number}h'\nqueues = ['events']\n"
                       f"containers = [{{name = 'box{number}'}}]\nrules = [{{prefix = 'box{number}/', blobs_after = '90d'}}]\n"
                       f"subscriptions = [{{name = 'new', from = 'box{number}', queue = 'events'}}]\n")
        strake("apply", path, "--prune", interrupted=True)
        deadline = time.monotonic() + 600
        while not strake("apply", path, "--prune"):
            assert time.monotonic() < deadline, "the file cannot be applied"
            time.sleep(1)
        for frontend in frontends:
            old, new = former and list_blobs(frontend, f"box{number}", former), list_blobs(frontend, f"box{number}", key)
            assert old in (None, 403, 500, 503) and new in (None, 200, 500, 503), f"{frontend.netloc} answers {old} to the former key and {new} to the new one"
            counts.update({"former keys refused": old == 403, "new keys taken": new == 200})
        again = strake("apply", path, "--prune")
        assert not again or not again["changes"], f"a second run changes {again}"
        former = key
        time.sleep(3)


def keep_renewing():
    while chaos.poll() is None:
        strake("certs", "renew", "--valid-for", "100d", interrupted=random.random() < 0.3)
        time.sleep(3)


print("the logs are in", WORK, flush=True)
failures, log = open(WORK + "/commands.log", "w"), open(WORK + "/up.log", "w")
up = subprocess.Popen([STRAKE, "up", "--dir", DIR, "--port", str(PORT), "--nodes-per-rack", "1", "--tls", "--allow-faults", "--memory", "256MiB"], stdout=log, stderr=log)
chaos = None
try:
    while not os.path.exists(DIR + "/cluster.json"):
        assert up.poll() is None, "the cluster did not start"
        time.sleep(0.2)
    with open(DIR + "/cluster.json") as file:
        nodes = json.load(file)["nodes"]
    frontends = [urllib.parse.urlsplit(node["blob"]) for node in nodes if "blob" in node]
    chaos = subprocess.Popen([STRAKE, "chaos", "--dir", DIR, "--out", WORK + "/chaos", *sys.argv[2:]], stderr=open(WORK + "/chaos.log", "w"))
    with ThreadPoolExecutor() as pool:
        for chore in [pool.submit(keep_applying), pool.submit(keep_renewing)]:
            chore.result()
    assert strake("certs", "renew"), "the last renewal failed"
    assert chaos.returncode == 0 and counts["former keys refused"] and counts["new keys taken"]
finally:
    print(dict(counts))
    for process in filter(None, (chaos, up)):
        process.terminate()
        process.wait()
shutil.rmtree(WORK)
print("passed")
