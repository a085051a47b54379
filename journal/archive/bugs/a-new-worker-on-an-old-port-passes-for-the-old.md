# A new worker on an old member's port passed for that member

**Fixed.** Attacks on [two](a-requeued-job-cannot-start.md) [other](a-restart-after-the-end-deletes-the-result.md) fixes found it. It takes fixed ports.

**How it showed.** `ringsum status` did not show the next run forming, and a worker that asked whether half of the job had started again was told that none had.
On etcd, a finished job that was launched with a new secret was refused, unless every member's close had been noted.

**Cause.** Both went by the address. The observer did not ask a host at an address where it had just found a member gone. A newcomer took any listener at an old member's
address for that member, even itself.

**Fix.** The observer asks the host unless that very incarnation has been asked, or its address is silent. `keeping.py` no longer takes any listener for company.
The newcomer's knock is a handshake: a listener that holds the new secret is no member of a run that had another.

**Test.** `test_the_next_run_is_seen_to_form_on_the_last_ones_port`, `test_a_new_secret_follows_a_finished_run_on_the_same_port` and `..._on_all_its_ports`.

**Cost.** A new secret is refused after 10 s if an old member is silent, where it was 2 s. Whoever can write to etcd can have workers begin a handshake with addresses of its choice.
A worker whose secret is mistyped, on an old member's port, has the others refused for as long as it listens.

**Attack.** It held. On etcd, 16 launches of two and four processes followed one another on fixed ports, which were dealt anew each time, with staggered starts and three secrets.
In half of them only one member noted its close. No launch was refused.
