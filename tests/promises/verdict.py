"""What one run found, promise by promise."""

import json
from collections import Counter


class Verdict:
    def __init__(self):
        self.checks, self.counts, self.broken, self.known = Counter(), Counter(), [], []
        self.case = {}

    def hold(self, promise, is_kept, text, known=None):
        """`known` names the known issue or the fine print that would explain a breach."""
        self.checks[promise] += 1
        if not is_kept and known:
            self.known.append((promise, known, text))
        elif not is_kept:
            self.broken.append((promise, text))
        return is_kept

    def write(self, folder):
        (folder / "verdict.json").write_text(json.dumps(vars(self), indent=1))

    def show(self):
        print(f"case: {self.case}\ncounts: {dict(self.counts)}\nchecks: {dict(self.checks)}")
        for promise, issue, text in self.known[:10]:
            print(f"known {promise} ({issue}): {text}")
        for promise, text in self.broken[:10]:
            print(f"BROKEN {promise}: {text}")
