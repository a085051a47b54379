"""`ringsum drill`: tries faults on the user's own script. docs/drill.md is the guide.

`probe` runs inside each worker: it causes the faults, and records steps, files and `variables`.
`runs` starts a job and collects that record, and `plan` chooses the runs. `state` and `files` judge
them, and `findings` has all that a drill can say.
"""
