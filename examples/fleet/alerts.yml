# Example alerts for Prometheus, on the metrics of `ringsum status --serve`.
groups:
  - name: ringsum
    rules:
      - alert: RingsumBlocked
        expr: ringsum_state{state="blocked"} == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.ringsum_job }} cannot form a ring; `ringsum status` says why"

      # Set the limit above your longest evaluation or checkpoint.
      - alert: RingsumStalled
        expr: ringsum_since_commit_seconds > 900
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.ringsum_job }} has committed nothing for {{ $value | humanizeDuration }}"

      - alert: RingsumOutOfSight
        expr: ringsum_state{state=~"unreachable|not running|forming"} == 1
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.ringsum_job }} is {{ $labels.state }}"

      - alert: RingsumNoWorkerToSpare
        expr: ringsum_members <= ringsum_min_workers and ringsum_members < ringsum_workers
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.ringsum_job }} stops if it loses one more worker"

      - alert: RingsumWorkerAtFault
        expr: ringsum_worker_at_fault == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.worker }} on {{ $labels.host }} of {{ $labels.ringsum_job }}: {{ $labels.cause }}"

      - alert: RingsumFlapping
        expr: increase(ringsum_rings_total[10m]) > 20
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.ringsum_job }} keeps changing its ring; is `heartbeat_timeout` too short?"

      - alert: RingsumSlower
        expr: ringsum_exposed_seconds > 0.1 + 2 * quantile_over_time(0.5, ringsum_exposed_seconds[6h])
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.ringsum_job }} waits twice as long for its sums as it used to"

      - alert: RingsumResidualWrittenOff
        expr: ringsum_last_write_off_step > ringsum_last_write_off_step offset 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.ringsum_job }} wrote off a residual at step {{ $value }}"

      # Set the limit to twice the time between your saves.
      - alert: RingsumCheckpointOld
        expr: ringsum_checkpoint_age_seconds > 3600
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.ringsum_job }} has saved nothing for {{ $value | humanizeDuration }}"

      - alert: RingsumLossRising
        expr: avg_over_time(ringsum_loss[10m]) > 1.5 * avg_over_time(ringsum_loss[1h] offset 10m)
        labels: { severity: ticket }
        annotations:
          summary: "The loss of {{ $labels.ringsum_job }} has risen by half; see `ringsum rollback`"

      - alert: RingsumCompressionLow
        expr: ringsum_compression_ratio < 0.7 * quantile_over_time(0.5, ringsum_compression_ratio[6h])
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.ringsum_job }} compresses only {{ $value | humanize }} times"

      - alert: RingsumNoSpareHost
        expr: ringsum_spares == 0 and max_over_time(ringsum_spares[1d]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.ringsum_job }} has used its last spare host"

      # The others are silent then, since they have no figures.
      - alert: RingsumNotWatched
        expr: up == 0 and on (job, instance) count_over_time(ringsum_state[1d])
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "`ringsum status --serve` at {{ $labels.instance }} does not answer"
