"""`ringsum run`: starts a host's workers, restarts them, and agrees on that with other hosts.

A `Supervisor` runs processes, and a `Crew` keeps one host's workers going. In a fleet an `Agent`
runs a crew whenever the `Roster` in the job's store gives it a seat. Its `Delegate` reports to the
store, and applies the `rules` by which any agent may write the next roster.
"""
