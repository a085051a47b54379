"""A job goes on under its name, over the keys that an earlier release has left in etcd."""

import contextlib
import json

from fixtures.make_etcd_keys import FILE, SECRET, call
from ringsum.lab.site import Site
from ringsum.lab.stores import StoreKind
from ringsum.tools.watch import Observer, State


def test_a_job_starts_over_the_keys_of_the_first_release_however_that_run_ended(job):
    with contextlib.closing(Site(None)) as site:
        store = StoreKind.ETCD.create(site, "unused")
        store.start()
        endpoint = store.url.removeprefix("etcd://").split(",")[0]
        for key, value in json.loads(FILE.read_text()).items():
            call(endpoint, "put", key=key, value=value)
        # Only a run that is known to have closed may be followed under another secret.
        for name, secret in ("killed", SECRET), ("closed", "a new secret, for the new release"):
            seen = Observer(store.url, name, SECRET).look()
            assert seen.state is State.NOT_RUNNING and "has ended" in seen.findings[0].text
            job.step(rings := job.found(2, coordinator=store.url, job=name, secret=secret))
            job.each(rings, lambda ring: ring.close())
