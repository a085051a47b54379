"""Real faults under load, and a record of what every caller saw, for `ringsum.lab.check`.

`workload` is the load, and writes the `record`. The `nemesis` brings the faults of the `catalogue`
upon a `scene`, one after another.
"""
