"""An etcd that nothing compacts is named by the log and the doctor while it still takes writes."""

import base64
import contextlib
import json
import urllib.request

from ringsum.lab.site import Site
from ringsum.lab.stores import StoreKind
from ringsum.tools.doctor import Grade, network
from ringsum.tools.watch import Observer
from support import until


def test_a_half_full_etcd_is_named_until_it_is_compacted(job, monkeypatch, caplog):
    def call(method, **fields):
        url = f"{store.url.replace('etcd:', 'http:').split(',')[0]}/v3/kv/{method}"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(url, json.dumps(fields).encode()) as answer:
            return json.load(answer)["header"]["revision"]

    def grade():
        checks = network.checks(Observer(store.url, "default"), None)
        return next(check.grade for check in checks if check.subject == "store")

    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(32 << 20))
    with contextlib.closing(Site(None)) as site:
        store = StoreKind.ETCD.create(site, "unused")
        store.start()
        rings = job.found(2, coordinator=store.url)
        assert grade() is Grade.OK
        for _ in range(72):
            revision = call("put", key="YQ==", value=base64.b64encode(bytes(256 << 10)).decode())
        until(lambda: "% of its 32 MiB" in caplog.text and grade() is Grade.WARNING)
        assert "--auto-compaction-retention" in caplog.text
        job.step(rings)
        call("compaction", revision=revision, physical=True)
        until(lambda: call("put", key="YQ==") and grade() is Grade.OK)
        job.each(rings, lambda ring: ring.close())
