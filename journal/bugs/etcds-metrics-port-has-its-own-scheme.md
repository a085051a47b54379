# etcd's metrics port has its own scheme

**Fixed.**

**Found by.** A comparison with kubeadm's manifests of etcd.

**How it showed.** A cluster with TLS on its client port, and plain HTTP on its metrics port, was always doubted.

**Cause.** The metrics were fetched with the client port's TLS.

**Fix.** If `RINGSUM_ETCD_METRICS_PORT` is set and the handshake fails there, they are fetched in plain HTTP. No credential is sent.

**Cost.** Somebody on the path could forge those metrics, and so hide a restore of etcd.

**Test.** `metrics_are_read_over_plain_http_beside_a_client_port_with_tls`.
