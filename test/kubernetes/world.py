"""A Kubernetes cluster without containers, inside namespaces that have no route to the outside.

etcd, the API server, the controller manager and the scheduler are the real programs. This file stands in for
the kubelet, the volumes' provisioner and the cluster's DNS. It runs each container as a process with its pod's
own address, user and mounts, in a root that holds only the program, as the image does.
"""
import base64, http.client, itertools, json, os, secrets, shutil, signal, socket, ssl, struct, subprocess, threading, time, traceback

GATEWAY, API_PORT, NAMESPACE, MACHINES = "10.67.0.1", 6443, "storage", 6
UNVERIFIED = ssl._create_unverified_context()


def sh(command):
    subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)


def until(what, condition, seconds=120):
    end = time.monotonic() + seconds
    while not (result := condition()):
        assert time.monotonic() < end, f"no {what} after {seconds} s"
        time.sleep(0.2)
    return result


def in_background(work, *args):
    def run():
        try:
            work(*args)
        except Exception:
            traceback.print_exc()
            os._exit(1)
    threading.Thread(target=run, daemon=True).start()


class World:
    def __init__(self, work, strake):
        self.work, self.strake, self.token = work, strake, secrets.token_hex()
        self.pods, self.names, self.ready_addresses = {}, {}, []
        self.release = "strake"  # The one whose Service has the ready addresses.
        self.dns_lag, self.dns_answers, self.numbers = 0, True, itertools.count(2)
        with open(work + "/resolv.conf", "w") as file:
            file.write(f"nameserver {GATEWAY}\noptions ndots:5\n")
        sh(f"mount -t tmpfs none /run && ip link set lo up && ip link add hub address 02:00:00:00:00:01 type bridge"
           f" && ip addr add {GATEWAY}/16 dev hub && ip link set hub up")
        in_background(self.serve_dns)
        self.start_control_plane()
        in_background(self.reconcile)

    def spawn(self, *args):
        subprocess.Popen(args, stderr=open(f"{self.work}/{args[0]}.log", "w"), stdout=subprocess.DEVNULL, env=dict(os.environ, GOMAXPROCS="2"))

    def start_control_plane(self):
        w = self.work
        sh(f"openssl genrsa -out {w}/accounts.key 2048 2>&1 && echo '{self.token},admin,admin,system:masters' > {w}/tokens")
        os.environ["KUBECONFIG"] = w + "/kubeconfig"
        with open(os.open(w + "/kubeconfig", os.O_CREAT | os.O_WRONLY, 0o600), "w") as file:
            json.dump({"apiVersion": "v1", "kind": "Config", "current-context": "test", "users": [{"name": "test", "user": {"token": self.token}}],
                       "clusters": [{"name": "test", "cluster": {"server": f"https://{GATEWAY}:{API_PORT}", "insecure-skip-tls-verify": True}}],
                       "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test", "namespace": NAMESPACE}}]}, file)
        self.spawn("etcd", "--data-dir", w + "/etcd", "--unsafe-no-fsync")
        self.spawn("kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", f"--advertise-address={GATEWAY}", f"--bind-address={GATEWAY}",
                   f"--cert-dir={w}/api", f"--token-auth-file={w}/tokens", "--service-cluster-ip-range=10.68.0.0/24", "--service-account-issuer=https://test",
                   f"--service-account-key-file={w}/accounts.key", f"--service-account-signing-key-file={w}/accounts.key",
                   "--disable-admission-plugins=TaintNodesByCondition")
        until("API server", lambda: subprocess.run(["kubectl", "get", "--raw", "/readyz"], capture_output=True).returncode == 0)
        common = [f"--kubeconfig={w}/kubeconfig", "--leader-elect=false", "--secure-port=0"]
        self.spawn("kube-controller-manager", *common, "--controllers=*,-node-lifecycle-controller", "--pvclaimbinder-sync-period=1s")
        self.spawn("kube-scheduler", *common)
        self.api("POST", "/api/v1/namespaces", {"metadata": {"name": NAMESPACE, "labels": {"pod-security.kubernetes.io/enforce": "restricted"}}})
        room = {"cpu": "64", "memory": "256Gi", "pods": "100"}
        for i in range(MACHINES):
            self.api("POST", "/api/v1/nodes", {"metadata": {"name": f"m{i}", "labels": {"kubernetes.io/hostname": f"m{i}"}},
                                               "status": {"capacity": room, "allocatable": room, "conditions": [{"type": "Ready", "status": "True"}]}})

    def api(self, method, path, body=None):
        """Returns the answer, with its status as "code". A relative path is one of the namespace's core objects."""
        connection = http.client.HTTPSConnection(GATEWAY, API_PORT, context=UNVERIFIED)
        kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
        connection.request(method, path if path[0] == "/" else f"/api/v1/namespaces/{NAMESPACE}/{path}", body and json.dumps(body),
                           {"Authorization": "Bearer " + self.token, "Content-Type": kind})
        response = connection.getresponse()
        answer = dict(json.load(response), code=response.status)
        connection.close()
        assert response.status < 400 or response.status in (404, 409, 429), answer
        return answer

    def serve_dns(self):
        server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        server.bind((GATEWAY, 53))
        while True:
            query, client = server.recvfrom(512)
            labels, at = [], 12
            while query[at]:
                labels.append(query[at + 1:at + 1 + query[at]].decode().lower())
                at += query[at] + 1
            address, answer = self.names.get(".".join(labels)), b""
            if address and query[at + 1:at + 3] == b"\0\1":
                answer = struct.pack(">HHHIH", 0xC00C, 1, 1, 5, 4) + socket.inet_aton(address)
            head = struct.pack(">HHHHH", 0x8580 if address else 0x8583, 1, bool(answer), 0, 0)
            if self.dns_answers:
                server.sendto(query[:2] + head + query[12:at + 5] + answer, client)

    def reconcile(self):
        while True:
            self.provision()
            self.publish()
            listed = {described["metadata"]["uid"]: described for described in self.api("GET", "pods")["items"]}
            for uid, described in listed.items():
                if "nodeName" in described["spec"] and uid not in self.pods:
                    self.pods[uid] = Pod(self, described)
                    in_background(self.pods[uid].run)
            for uid, pod in self.pods.items():
                if uid not in listed or "deletionTimestamp" in listed[uid]["metadata"]:  # One that has ended goes at once.
                    pod.deleted.set()
            time.sleep(0.3)

    def provision(self):
        for claim in self.api("GET", "persistentvolumeclaims")["items"]:
            about = claim["metadata"]
            if not os.path.exists(path := self.volume(about["name"])):
                os.makedirs(path)
                self.api("POST", "/api/v1/persistentvolumes", {"metadata": {"name": about["name"]}, "spec": {
                    "capacity": claim["spec"]["resources"]["requests"], "accessModes": claim["spec"]["accessModes"], "hostPath": {"path": path},
                    "claimRef": {"namespace": NAMESPACE, "name": about["name"]}}})

    def volume(self, claim):
        return f"{self.work}/volumes/{claim}"

    def publish(self):
        """DNS and the Service go by the endpoints that Kubernetes has worked out."""
        names, ready = {}, []
        for group in self.api("GET", f"/apis/discovery.k8s.io/v1/namespaces/{NAMESPACE}/endpointslices")["items"]:
            service = group["metadata"]["labels"]["kubernetes.io/service-name"]
            for endpoint in filter(lambda e: e["conditions"]["ready"], group["endpoints"] or []):
                if "hostname" in endpoint:
                    names[f"{endpoint['hostname']}.{service}.{NAMESPACE}.svc.cluster.local"] = endpoint["addresses"][0]
                if any(port["name"] == "blob" for port in group["ports"]):
                    names[f"{service}.{NAMESPACE}.svc.cluster.local"] = endpoint["addresses"][0]  # Nothing balances the Service's own address.
                    ready += endpoint["addresses"][:1] if service == self.release else []
        self.ready_addresses = ready
        threading.Timer(self.dns_lag, setattr, (self, "names", names)).start()

    def running(self, prefix):
        return sorted((pod for pod in list(self.pods.values()) if pod.name.startswith(prefix) and not pod.deleted.is_set()), key=lambda pod: pod.name)


class Pod:
    def __init__(self, world, described):
        self.world, self.spec, self.name, self.uid = world, described["spec"], described["metadata"]["name"], described["metadata"]["uid"]
        self.annotations = described["metadata"].get("annotations", {})
        number = next(world.numbers)
        self.net, self.address = f"net{number}", f"10.67.{1 + number // 200}.{1 + number % 200}"
        self.root, self.log = f"{world.work}/pods/{self.net}", f"{world.work}/{self.name}.log"
        self.deleted, self.ready, self.phase, self.process, self.restarts = threading.Event(), False, "Pending", None, 0
        self.user, self.files = self.spec["securityContext"]["runAsUser"], {}

    def project(self):
        """Reports whether the sources of every projected volume exist."""
        return all(self.project_one(volume) for volume in self.spec["volumes"] if "projected" in volume)

    def project_one(self, volume):
        """Writes it as the kubelet does, behind a link that changes in one step."""
        files = {}
        for source in volume["projected"]["sources"]:
            (kind, reference), = source.items()
            if kind == "downwardAPI":
                files.update({item["path"]: self.annotations[item["fieldRef"]["fieldPath"].split("'")[1]].encode() for item in reference["items"]})
                continue
            found = self.world.api("GET", f"{kind.lower()}s/{reference['name']}")
            if found["code"] == 404:
                return False
            texts = {item["path"]: found["data"][item["key"]] for item in reference["items"]} if "items" in reference else found["data"]
            files.update({name: base64.b64decode(text) if kind == "secret" else text.encode() for name, text in texts.items()})
        if files != self.files.get(volume["name"]):
            self.files[volume["name"]], top, version = files, f"{self.root}/{volume['name']}", f"..{time.monotonic_ns()}"
            os.makedirs(f"{top}/{version}")
            for name, content in files.items():
                with open(os.open(f"{top}/{version}/{name}", os.O_CREAT | os.O_WRONLY, volume["projected"]["defaultMode"]), "wb") as file:
                    file.write(content)
                    os.fchown(file.fileno(), 0, self.spec["securityContext"]["fsGroup"])
                if not os.path.islink(f"{top}/{name}"):
                    os.symlink("..data/" + name, f"{top}/{name}")
            os.symlink(version, top + "/..new")
            os.rename(top + "/..new", top + "/..data")
        return True

    def command(self, container, args):
        root, mounts = self.root + "/root", []
        for mount in container["volumeMounts"]:
            volume = next(v for v in self.spec["volumes"] if v["name"] == mount["name"])
            source = f"{self.root}/{volume['name']}"
            if "persistentVolumeClaim" in volume:
                source = self.world.volume(volume["persistentVolumeClaim"]["claimName"])
                os.chown(source, 0, self.spec["securityContext"]["fsGroup"])
                os.chmod(source, 0o2770)
            os.makedirs(root + mount["mountPath"], exist_ok=True)
            mounts.append(f"mount --bind {'-o ro' if mount.get('readOnly') else ''} {source} {root}{mount['mountPath']}")
        sh(f"mkdir -p {root}/proc {root}/etc {root}/dev && touch {root}/strake {root}/dev/null && cp {self.world.work}/resolv.conf {root}/etc/")
        script = " && ".join([f"hostname {self.name[:63]}", f"mount --bind -o ro {root} {root}", f"mount --bind -o ro {self.world.strake} {root}/strake",
                              f"mount --bind /dev/null {root}/dev/null", f"mount -t proc proc {root}/proc", *mounts,
                              f'exec chroot --userspec={self.user}:{self.user} {root} "$@"'])
        for variable in container.get("env", []):
            assert variable["valueFrom"]["fieldRef"]["fieldPath"] == "metadata.name"
            args = [arg.replace(f"$({variable['name']})", self.name) for arg in args]
        return ["nsenter", f"--net=/run/netns/{self.net}", "unshare", "--mount", "--uts", "sh", "-c", script, "sh", *args]

    def start(self, container):
        limits = {"PATH": os.environ["PATH"], "GOMAXPROCS": "2", "GOMEMLIMIT": "512MiB"}
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(self.command(container, container["command"] + container["args"]), stdout=log, stderr=log, env=limits)

    def execute(self, *args):
        """Is kubectl exec."""
        return subprocess.run(self.command(self.spec["containers"][0], list(args)), capture_output=True, text=True)

    def probe(self, container):
        if "readinessProbe" not in container:
            return True
        get = container["readinessProbe"]["httpGet"]
        port = next(p["containerPort"] for p in container["ports"] if p["name"] == get["port"])
        try:
            connection = http.client.HTTPSConnection(self.address, port, timeout=container["readinessProbe"]["timeoutSeconds"], context=UNVERIFIED)
            connection.request("GET", get["path"])
            return connection.getresponse().status == 200
        except (OSError, http.client.HTTPException):
            return False

    def report(self, phase, ready=False):
        if (phase, ready) != (self.phase, self.ready):
            self.phase, self.ready = phase, ready
            conditions = [{"type": "Ready", "status": str(ready), "lastTransitionTime": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())}]
            self.world.api("PATCH", f"pods/{self.name}/status", {"metadata": {"uid": self.uid}, "status": {
                "phase": phase, "podIP": self.address, "podIPs": [{"ip": self.address}], "conditions": conditions}})

    def run(self):
        mac = "02:01:" + socket.inet_aton(self.address).hex(":")
        sh(f"ip netns add {self.net} && ip link add {self.net} type veth peer name eth0 address {mac} netns {self.net}"
           f" && ip link set {self.net} master hub up && ip -n {self.net} addr add {self.address}/16 dev eth0"
           f" && ip -n {self.net} link set eth0 up && ip -n {self.net} link set lo up")
        while not self.project() and not self.deleted.wait(1):
            pass
        self.report("Running")
        if self.spec["restartPolicy"] == "Never":
            self.run_to_the_end()
        else:
            self.keep_running(self.spec["containers"][0])
        sh(f"ip link del {self.net} && ip netns del {self.net}")
        self.world.api("DELETE", f"pods/{self.name}", {"gracePeriodSeconds": 0, "preconditions": {"uid": self.uid}})
        shutil.rmtree(self.root, ignore_errors=True)

    def run_to_the_end(self):
        for container in self.spec.get("initContainers", []) + self.spec["containers"]:
            self.start(container)
            if self.process.wait():
                break
        self.report("Failed" if self.process.returncode else "Succeeded")
        self.deleted.wait()

    def keep_running(self, container):
        self.start(container)
        while not self.deleted.wait(1):
            self.project()
            if self.process.poll() is not None:
                self.restarts += 1
                self.report("Running")
                if not self.deleted.wait(10):  # The kubelet's first pause.
                    self.start(container)
            else:
                self.report("Running", self.probe(container))
        time.sleep(container.get("lifecycle", {}).get("preStop", {}).get("sleep", {}).get("seconds", 0))
        self.process.send_signal(signal.SIGTERM)
        self.process.wait(self.spec["terminationGracePeriodSeconds"])
