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
          summary: "{{ $labels.worker }} of {{ $labels.ringsum_job }}: {{ $labels.cause }}"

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
