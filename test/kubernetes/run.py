#!/usr/bin/env python3
"""Follows docs/operations/kubernetes.md with the chart, under load: run.py PATH_TO_STRAKE

It needs Linux, root, iproute2, openssl, and helm, kubectl, etcd, kube-apiserver, kube-controller-manager and
kube-scheduler on PATH. See world.py for what is real. The logs are kept if it fails.
"""
import base64, glob, hashlib, hmac, http.client, json, os, random, secrets, shutil, socket, ssl, subprocess, sys, tempfile, time, urllib.parse
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from world import NAMESPACE, World, in_background, until

if "STRAKE_KUBERNETES_WORK" not in os.environ:
    work = tempfile.mkdtemp(prefix="strake-kubernetes-")
    environment = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
    code = subprocess.call(["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, "-u", *sys.argv],
                           env=dict(environment, STRAKE_KUBERNETES_WORK=work, HOME=work))
    print("the logs are in", work) if code else shutil.rmtree(work)
    sys.exit(code)

WORK, STRAKE = os.environ["STRAKE_KUBERNETES_WORK"], os.path.abspath(sys.argv[1])
DEPLOY = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../deploy")
SERVICE, KEY, MARKER = f"strake.{NAMESPACE}.svc.cluster.local", base64.b64encode(os.urandom(64)).decode(), secrets.token_hex().encode()
DNS_LAG = 8
world, began = World(WORK, STRAKE), time.monotonic()


def step(text):
    print(f"{time.monotonic() - began:4.0f} s  {text}")


def run(*args, **options):
    done = subprocess.run(args, capture_output=True, text=True, **options)
    assert done.returncode == 0, f"{args}: {done.stdout} {done.stderr}"
    return done.stdout


def publish_secrets(verb, *flags):
    run("kubectl", verb, "-f", "-", input=run(STRAKE, "kubernetes", "secrets", "--dir", WORK + "/secrets", "--namespace", NAMESPACE, *flags))


def strake(*args, dir="/data"):
    done = world.running("strake-operator")[0].execute("/strake", *args, "--dir", dir, "--json")
    assert done.returncode == 0 and not done.stderr, f"{args}: {done.stdout[:2000]} {done.stderr}"
    return json.loads(done.stdout or "null")


def empty_volumes(pattern):
    for path in glob.glob(f"{WORK}/volumes/{pattern}/*"):
        shutil.rmtree(path) if os.path.isdir(path) else os.remove(path)


VALUES = {"apply": {"file": "[[accounts]]\nname = 'depots'\nkeys = ['file:key1']\ncontainers = [{name = 'scans'}]\n", "secrets": ["depots"]}}


def helm(*flags):
    with open(WORK + "/values.json", "w") as file:
        json.dump(VALUES, file)
    run("helm", "upgrade", "--install", "strake", DEPLOY + "/helm/strake", "-f", WORK + "/values.json", "--timeout", "5m", *flags)


class Clients:
    """Each writes a blob and reads an earlier one, through the Service, and never sends a request twice."""

    def __init__(self):
        self.trust, self.written, self.failures, self.stopped = ssl.create_default_context(cafile=WORK + "/secrets/ca.pem"), [], [], False
        self.successes, self.service, self.container = [time.monotonic()], SERVICE, "scans"
        expiry = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3600))
        terms = dict(sp="rw", ss="b", srt="o", se=expiry, sv="2022-11-02")
        text = "\n".join(["depots", "rw", "b", "o", "", expiry, "", "", terms["sv"], "", ""])
        self.signature = urllib.parse.urlencode(dict(terms, sig=base64.b64encode(hmac.digest(base64.b64decode(KEY), text.encode(), hashlib.sha256))))
        for _ in range(3):
            in_background(self.work)

    def call(self, method, name, body=None):
        address, connection = random.choice(world.ready_addresses), http.client.HTTPConnection(self.service)
        try:
            connection.sock = self.trust.wrap_socket(socket.create_connection((address, 10000), timeout=15), server_hostname=self.service)
            connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.request(method, f"/depots/{self.container}/{name}?{self.signature}", body, {"x-ms-blob-type": "BlockBlob"} if body else {})
            response = connection.getresponse()
            answer = response.read()
            if response.status < 300:
                return answer
            self.failures.append(f"{method} at {address}: {response.status} {answer[:300]}")
        except (OSError, http.client.HTTPException) as error:
            self.failures.append(f"{method} at {address}: {error!r}")
        finally:
            connection.close()

    def read(self, name):
        assert self.call("GET", name) in (None, (MARKER + name.encode()) * 200), f"{name} has changed"

    def read_all(self):
        self.failures.clear()
        with ThreadPoolExecutor(8) as readers:
            list(readers.map(self.read, self.written))
        assert not self.failures, self.failures[:5]

    def work(self):
        while not self.stopped:
            name = secrets.token_hex(8)
            if self.call("PUT", name, (MARKER + name.encode()) * 200) is not None:
                self.written.append(name)
                self.successes.append(time.monotonic())
                self.read(random.choice(self.written))
            time.sleep(0.15)

    def check(self, may_fail=False, longest_gap=10):
        time.sleep(1)
        times, failures = sorted(self.successes) + [time.monotonic()], self.failures
        gap, self.successes, self.failures = max(b - a for a, b in zip(times, times[1:])), times[-1:], []
        step(f"  {len(times) - 2} writes, at most {gap:.1f} s apart, and {len(failures)} failed requests")
        assert gap < longest_gap and (may_fail or not failures), failures[:5]


step("installing")
run("helm", "template", "strake", DEPLOY + "/helm/strake", "--set", "monitoring.podMonitor=true", "--set-file", f"monitoring.alerts={DEPLOY}/alerts.yml")
zones = "racks=" + json.dumps([{"name": zone, "replicas": 1} for zone in "123"])
run("kubectl", "create", "--dry-run=server", "-f", "-", input=run("helm", "template", "zoned", DEPLOY + "/helm/strake", "--set-json", zones))
publish_secrets("create", "--new")
run("kubectl", "create", "secret", "generic", "depots", "--from-literal=key1=" + KEY)  # The first account's key has that name too.
helm("--wait", "--wait-for-jobs")
strake("status", "--wait", "2m")
assert "can_finalize_to" not in strake("upgrade", "status"), "a new cluster lacks the newest format"
assert not any(KEY in open(path).read() for path in glob.glob(f"{WORK}/volumes/*/cluster.json")), "the first account is described with the key of another"
clients = Clients()

step(f"changing the configuration, and evicting each storage pod, while DNS lags by {DNS_LAG} s")
world.dns_lag, old = DNS_LAG, world.running("strake-coordinator")
VALUES["coordinators"] = {"resources": {"requests": {"cpu": "2"}}}
VALUES.setdefault("storage", {})["trustedProxies"] = ["192.0.2.1/32"]
helm("--wait", "--wait-for-jobs")
time.sleep(5)
assert not any(pod.deleted.is_set() for pod in old), "the upgrade has stopped a coordinator"
assert all(pod.project() and b"192.0.2.1" not in pod.files["config"]["storage.toml"] for pod in world.running("strake-r")), "an old pod has the new configuration"
for pod in old:
    run("kubectl", "delete", "pod", pod.name)
    strake("status", "--wait", "2m")
clients.check()
for pod in world.running("strake-r"):
    eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod.name}}
    until("eviction", lambda: world.api("POST", f"pods/{pod.name}/eviction", eviction)["code"] < 300)
until("end of the evictions", lambda: pod.deleted.is_set() and len(world.ready_addresses) == 5 and pod.address not in world.ready_addresses)
strake("status", "--wait", "2m")
clients.check()
assert all(b"192.0.2.1" in pod.files["config"]["storage.toml"] for pod in world.running("strake-r")), "a new pod has the old configuration"
world.dns_lag = 0

step("renewing the certificates and replacing the master key")
first, pod = strake("encryption", "status")["master_key"], world.running("strake-r")[0]
with open(WORK + "/secrets/master.key", "r+") as file:
    former = file.read()
    file.seek(0), file.write(base64.b64encode(os.urandom(32)).decode() + "\n" + former)
publish_secrets("replace")
until("renewal", lambda: all("using a renewed certificate" in open(pod.log).read() for pod in world.running("strake-r") + world.running("strake-coordinator")))
assert strake("encryption", "rotate")["master_key"] != first
clients.check()

step("installing a second site, and linking the account to it")
west = run(STRAKE, "kubernetes", "secrets", "--dir", WORK + "/west", "--new", "--name", "west", "--namespace", NAMESPACE)
run("kubectl", "create", "-f", "-", input=west)
run("helm", "install", "west", DEPLOY + "/helm/strake", "--set", "account=west,coordinators.replicas=3",
    "--set-json", "racks=" + json.dumps([{"name": f"r{i}", "replicas": 1} for i in range(1, 4)]), "--wait", "--wait-for-jobs")
run("kubectl", "create", "secret", "generic", "backup-key", "--from-literal=backup.key=" + base64.b64encode(os.urandom(32)).decode())
world.api("POST", "persistentvolumeclaims", {"metadata": {"name": "backups"}, "spec": {"accessModes": ["ReadWriteOnce"], "resources": {"requests": {"storage": "1Gi"}}}})
VALUES["operator"] = {"volumes": {
    "west": {"projected": {"defaultMode": 0o440, "sources": [{"configMap": {"name": "west"}}, {"secret": {"name": "west-nodes"}}, {"secret": {"name": "west-operator"}}]}},
    "key": {"projected": {"defaultMode": 0o440, "sources": [{"secret": {"name": "backup-key"}}]}},
    "backups": {"persistentVolumeClaim": {"claimName": "backups"}}}}
helm("--wait", "--wait-for-jobs")
strake("kubernetes", "describe", "/mnt/west/pods", dir="/data/west")
strake("site", "link", "depots", "--to", "/data/west")
clients.check()

step("adding a pod to a rack, and removing it again")
VALUES["racks"] = [{"name": f"r{i}", "replicas": 1 + (i == 1)} for i in range(1, 6)]
helm("--wait", "--wait-for-jobs")
assert any(node["id"] == "strake-r1-1" and node["rack"] == "r1" for node in strake("status", "--wait", "2m")["nodes"])
clients.check()
strake("node", "drain", "strake-r1-1")
strake("node", "remove", "strake-r1-1")
del VALUES["racks"]
helm("--wait", "--wait-for-jobs")
assert len(strake("status", "--wait", "2m")["nodes"]) == 10
clients.check(may_fail=True)  # The node stops before the Service has let go of it.

step("killing an owner while DNS is silent")
owner = world.running(strake("locate", "blob", "scans", "0", "--account", "depots")["owner"])[0]
world.dns_answers = False
owner.process.kill()
time.sleep(8)
world.dns_answers = True
clients.check(may_fail=True, longest_gap=3)
strake("status", "--wait", "2m")
assert [pod.name for pod in world.running("strake-") if pod.restarts] == [owner.name]

step("losing every coordinator's volume, and rebuilding")
for pod in (old := world.running("strake-coordinator")):
    pod.process.kill()
    pod.process.wait()
empty_volumes("data-strake-coordinator-*")
run("kubectl", "delete", "pod", "--wait=false", *[pod.name for pod in old])  # It could take their successors for them, and wait for ever.
until("the end of the old coordinators", lambda: all(pod.deleted.is_set() for pod in old))
until("new coordinators", lambda: sum(pod.process is not None for pod in world.running("strake-coordinator")) == 5)
until("their names", lambda: all(pod.address in world.names.values() for pod in world.running("strake-coordinator")))
strake("coordinator", "rebuild")
strake("status", "--wait", "2m")
clients.check(may_fail=True)

step("backing up, restoring a container, and failing over")
clients.stopped = True
time.sleep(1)
BACKUPS = "/mnt/backups/place", "--key-file", "/mnt/key/backup.key"
strake("backup", "create", "--to", *BACKUPS)
strake("backup", "restore", "--from", *BACKUPS, "--account", "depots", "--container", "scans", "--as", "restored")
clients.read_all()
strake("site", "failover", "depots", "--to", "/data/west")
helm("--wait", "--wait-for-jobs")  # Its job applies the file to what is now a secondary.
world.release, clients.service = "west", f"west.{NAMESPACE}.svc.cluster.local"
clients.trust.load_verify_locations(WORK + "/west/ca.pem")
until("the other Service", lambda: len(world.ready_addresses) == 3)
clients.read_all()
clients.container = "restored"
clients.read_all()
strake("site", "failover", "depots", "--to", "/data", dir="/data/west")
world.release = "strake"

step("searching the volumes")
strake("verify")
for path in filter(os.path.isfile, glob.glob(WORK + "/volumes/data-*/**", recursive=True) + glob.glob(WORK + "/volumes/backups/**", recursive=True)):
    with open(path, "rb") as file:
        content = file.read()
    assert not any(secret in content for secret in (MARKER, KEY.encode(), base64.b64decode(KEY), b"PRIVATE KEY")), path
master_keys = [form for key in open(WORK + "/secrets/master.key", "rb").read().split() for form in (key, base64.b64decode(key))]
for path in filter(os.path.isfile, glob.glob(WORK + "/volumes/**", recursive=True)):  # The operator's too.
    with open(path, "rb") as file:
        content = file.read()
    assert not any(key in content for key in master_keys), path

step("emptying every node's volume, and installing again")
run("helm", "uninstall", "strake", "west", "--wait")
del VALUES["operator"]
until("end of the pods", lambda: not world.api("GET", "pods")["items"])
empty_volumes("data-*")
helm()
job = until("end of the job", lambda: [pod for pod in world.running("strake-set-up") if pod.phase in ("Failed", "Succeeded")])[0]
assert job.phase == "Failed" and "has been founded already" in open(job.log).read() and not world.ready_addresses
step("passed")
os._exit(0)
