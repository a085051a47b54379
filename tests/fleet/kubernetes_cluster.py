"""Kubernetes' own API server and Job controller on the head, and a stand-in for the kubelet.

The stand-in gives each pod a machine, and runs its command as process 1 with only its variables.
"""

import base64
import json
import re
import shlex
import ssl
import subprocess
from http.client import HTTPSConnection

from machine_room import HEAD, ROOT
from support import until

TOKEN = "only-for-tests"
CONTROL_PLANE = f"""
mkdir /run/kubernetes; cd /run/kubernetes
openssl ecparam -genkey -name prime256v1 -noout -out key
echo {TOKEN},admin,1,system:masters > tokens
kubectl config set-cluster it --server=https://localhost:6443 --insecure-skip-tls-verify
kubectl config set-credentials it --token={TOKEN}
kubectl config set-context it --cluster=it --user=it
kubectl config use-context it
etcd --logger=zap --log-level=error --data-dir=etcd &
kube-apiserver --etcd-servers=http://localhost:2379 --cert-dir=. --token-auth-file=tokens \\
    --service-account-key-file=key --service-account-signing-key-file=key \\
    --service-account-issuer=tests --disable-admission-plugins=ServiceAccount \\
    --service-cluster-ip-range=10.0.0.0/24 --advertise-address=$(hostname -i) &
until kubectl get namespace default; do sleep 1; done
exec kube-controller-manager --kubeconfig ~/.kube/config --controllers=job,garbagecollector \\
    --leader-elect=false --secure-port=0
"""
PODS = "/api/v1/namespaces/default/pods"
ADDRESSES = [f"pod{number}" for number in range(24)]


class Kubernetes:
    def __init__(self, room):
        self._room, self._free = room, iter(ADDRESSES)
        self._running = {}
        """By the pod's name, its machine and its process."""
        packages = ["kubernetes-server=1.34", "kubernetes-client=1.34"]
        prefix = subprocess.check_output([ROOT / "scripts/install-conda", *packages], text=True)
        self._image = {"PATH": room.env["PATH"], "HOME": "/run"}
        room.env["PATH"] += f":{prefix.strip()}/bin"
        servers = room.head.start(CONTROL_PLANE, "kubernetes")
        until(lambda: servers.poll() or room.head.processes("kube-controller-manager --kube"))
        assert servers.poll() is None

    def ending(self):
        """`Complete` or `Failed`, once the Job is one of those."""
        status = self._call("GET", "/apis/batch/v1/namespaces/default/jobs/speech")["status"]
        found = {each["type"] for each in status.get("conditions", [])} & {"Complete", "Failed"}
        return next(iter(found), None)

    def evict(self, hostname):
        """As `kubectl drain` does."""
        (name,) = (each for each in self._running if each.startswith(f"{hostname}-"))
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}
        self._call("POST", f"{PODS}/{name}/eviction", eviction)

    def lose_the_node(self, hostname):
        """Its kubelet says nothing more, and the pod is evicted."""
        (name,) = (each for each in self._running if each.startswith(f"{hostname}-"))
        self._running.pop(name)[0].close()
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}
        eviction["deleteOptions"] = {"gracePeriodSeconds": 1}
        self._call("POST", f"{PODS}/{name}/eviction", eviction)

    def machine(self, hostname):
        (name,) = (each for each in self._running if each.startswith(f"{hostname}-"))
        return self._running[name][0]

    def hostnames(self):
        return sorted(name.rpartition("-")[0] for name in self._running)

    def tend_pods(self):
        for pod in self._call("GET", PODS)["items"]:
            name, is_deleted = pod["metadata"]["name"], "deletionTimestamp" in pod["metadata"]
            if "nodeName" not in pod["spec"] and not is_deleted:
                self._start(pod)
            elif name in self._running:
                self._tend(pod, is_deleted)

    def _start(self, pod):
        name, spec = pod["metadata"]["name"], pod["spec"]
        (container,) = spec["containers"]
        volumes = {each["name"]: each for each in spec["volumes"]}
        mounts = []
        for mount in container["volumeMounts"]:
            is_claim = "persistentVolumeClaim" in volumes[mount["name"]]
            mounts += ["--bind", self._room.home] if is_claim else ["--tmpfs"]
            mounts += [mount["mountPath"]]
        machine = self._room.switch_on(next(self._free), hostname=spec["hostname"], mounts=mounts)
        variables = [f"{key}={value}" for key, value in self._variables(pod).items()]
        command = [
            "bwrap",
            "--dev-bind",
            "/",
            "/",
            "--unshare-pid",
            "--as-pid-1",
            "--proc",
            "/proc",
        ]
        command += ["--chdir", container["workingDir"]]
        command += ["env", "-i", *variables, *container["command"]]
        self._running[name] = machine, machine.start(f"exec {shlex.join(command)}", name)
        binding = {"metadata": {"name": name}, "target": {"name": machine.name}}
        self._call("POST", f"{PODS}/{name}/binding", binding)
        self._call("PATCH", f"{PODS}/{name}/status", {"status": {"phase": "Running"}})

    def _tend(self, pod, is_deleted):
        name = pod["metadata"]["name"]
        machine, process = self._running[name]
        if (code := process.poll()) is None:
            if is_deleted and "signalled" not in pod["metadata"]["annotations"]:
                machine.kill("ringsum run", "TERM")
                signalled = {"metadata": {"annotations": {"signalled": "yes"}}}
                self._call("PATCH", f"{PODS}/{name}", signalled)
            return
        del self._running[name]
        machine.close()
        state = {"terminated": {"exitCode": code}}
        containers = [{"name": pod["spec"]["containers"][0]["name"], "state": state}]
        status = {"phase": "Failed" if code else "Succeeded", "containerStatuses": containers}
        self._call("PATCH", f"{PODS}/{name}/status", {"status": status})

    def _variables(self, pod):
        (container,) = pod["spec"]["containers"]
        variables = dict(self._image)
        for source in container["envFrom"]:
            path = f"/api/v1/namespaces/default/secrets/{source['secretRef']['name']}"
            for key, value in self._call("GET", path)["data"].items():
                variables[key] = base64.b64decode(value).decode()
        for each in container["env"]:
            field = each["valueFrom"]["fieldRef"]["fieldPath"]
            kind, key = re.fullmatch(r"metadata\.(\w+)\['(.*)'\]", field).groups()
            variables[each["name"]] = pod["metadata"][kind][key]
        return variables

    def _call(self, method, path, body=None):
        kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
        headers = {"Authorization": f"Bearer {TOKEN}", "Content-Type": kind}
        trusting = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        trusting.check_hostname, trusting.verify_mode = False, ssl.CERT_NONE
        server = HTTPSConnection("127.0.0.1", 6443, context=trusting)
        with self._room.network.hosts[HEAD].namespace.entered():
            server.request(method, path, body and json.dumps(body), headers)
        with server.getresponse() as response:
            answer = json.load(response)
        server.close()
        assert response.status < 300, answer
        return answer
