"""Follows the folder's log, and reads its checkpoints again and again, by the documented format."""

import json
import os
import random
import re
import time

import numpy as np
import obstore
import safetensors.numpy
from crew import record
from obstore.store import LocalStore, from_url
from ringsum.checkpoints import Folder

from job import traps
from job.recipe import digest

location, entries = os.environ["CHECK_FOLDER"], []
if location.startswith("s3://"):
    store = from_url(os.path.dirname(location), client_options={"allow_http": True})
else:
    store = LocalStore(os.path.dirname(location))


def read(name):
    return bytes(obstore.get(store, f"{os.path.basename(location)}/{name}").bytes())


def follow_log():
    while True:
        try:
            text = read(f"_ringsum/log/{len(entries) + 1:08}.json")
        except FileNotFoundError:
            return
        entries.append(entry := json.loads(text)["entry"])
        kept = [{key: each[key] for key in ("name", "step", "tags")} for each in entry["kept"]]
        record("entry", number=entry["number"], what=entry["kind"], run=entry["run"], kept=kept)


def kept():
    follow_log()
    return entries[-1]["kept"] if entries else []


def assemble(path, shape, flat):
    """From its flat pieces, or from the blocks that the processes of a replica held."""

    def joined(name):
        return np.concatenate([part for _, part in sorted(flat[name].items())])

    if path in flat:
        return joined(path).reshape(shape)
    whole = times = None
    for name in [name for name in flat if name.startswith(f"{path}[")]:
        block = tuple(
            slice(*map(int, each.split(":"))) for each in name[len(path) + 1 : -1].split(",")
        )
        if whole is None:
            whole, times = np.zeros(shape, joined(name).dtype), np.zeros(shape)
        whole[block] = joined(name).reshape(whole[block].shape)
        times[block] += 1
    assert times is not None and (times == 1).all(), f"the blocks of {path} do not tile it"
    return whole


def decode(value, path, flat):
    match value:
        case ["tensor" | "array", _, shape, *_]:
            return assemble(path, shape, flat)
        case ["dict" | "OrderedDict", pairs] | ["OrderedDict", pairs, {"": int()}]:  # Versions.
            return {key: decode(each, f"{path}/{key}", flat) for key, each in pairs}
        case ["list" | "tuple", values]:
            return [decode(each, f"{path}/{at}", flat) for at, each in enumerate(values)]
        case ["float", text]:
            return float(text)
    return value


def load(checkpoint):
    flat = {}
    for number, _, mark in entries[checkpoint["entry"] - 1]["files"]:
        name = f"slice-{number:05}" if number else "index"
        data = read(f"{checkpoint['name']}/{name}-{mark}.safetensors")
        for key, values in safetensors.numpy.load(data).items():
            # A vector's block is a range too, and may itself lie in two slices.
            path, ranges = re.fullmatch(r"(.*?)((?:\[\d+:\d+\])*)", key).groups()
            first = sum(map(int, re.findall(r"(\d+):", ranges)))
            flat.setdefault(path, {})[first] = values.ravel()
    header = json.loads(flat["header"][0].tobytes())
    state = {key: decode(each, key, flat) for key, each in header.items() if key[0] != "("}
    state["optimizers"] = [state.pop(key) for key in sorted(state) if key.startswith("optimizer")]
    return dict(id=state["trail"]["id"], state=digest(state))


def load_both_ways(checkpoint):
    folder = Folder(location)
    folder.tensors(folder.find(checkpoint["name"]))
    return load(checkpoint)


def audit(checkpoint, load=load):
    try:
        record("audit", checkpoint=checkpoint["name"], error=None, **load(checkpoint))
    except Exception as error:
        if checkpoint["name"] in [each["name"] for each in kept()]:
            record("audit", checkpoint=checkpoint["name"], error=repr(error)[:300])


seen = set()
while not traps.take("last audit"):
    new = [each for each in kept() if each["name"] not in seen]
    for checkpoint in new or random.sample(kept(), bool(seen) and random.random() < 0.3):
        seen.add(checkpoint["name"])
        audit(checkpoint)
    time.sleep(0.05)
for checkpoint in kept():
    audit(checkpoint, load_both_ways)
