# Copies of an overheard TLS hello stalled a recovery

## How it showed

A stranger sent the coordinator 500 copies a second of one hello. After a kill the job made no step
for as long as that went on.

## Cause

A crowded listener gave a second's grace to any hello with the job's server name, which never
changed and travels in the clear. Real callers waited 8 s in the backlog, and gave up after 4.

## Fix

Each dial has a name of its own: a random ticket, and its signature. A listener honours a ticket
once, and remembers the last 100,000 or more. A copy gets a stranger's 20 ms. One who overhears many
hellos can still spend each once at each listener, for a second of one of its 512 places.

## Test

`an_overheard_hello_earns_nothing` in `crates/secure/src/listener.rs`.

## Cost

The server name on the wire has changed. Two HMACs a connection, and at most 3 MB a listener.

## Attack

The change was read twice. Another spelling of a ticket earns nothing, since the whole name is compared and
the number is what is spent. The test fails if a spent ticket is honoured. No other flood was run.
