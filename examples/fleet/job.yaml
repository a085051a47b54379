apiVersion: batch/v1
kind: Job
metadata: {name: speech}
spec:
  completionMode: Indexed
  completions: 4  # Three hosts and a spare.
  parallelism: 4
  backoffLimitPerIndex: 3
  podFailurePolicy:
    rules:
      - {action: Ignore, onPodConditions: [{type: DisruptionTarget}]}
      - {action: Ignore, onExitCodes: {operator: In, values: [75, 143]}}  # After SIGTERM.
      - {action: FailJob, onExitCodes: {operator: In, values: [70]}}
  template:
    spec:
      restartPolicy: Never
      terminationGracePeriodSeconds: 300  # Time for a save.
      containers:
        - name: agent
          image: your-image
          workingDir: /mnt
          command: [ringsum, run, --hosts, "3", --, python, train.py]
          envFrom: [{secretRef: {name: speech}}]
          env:
            - name: RINGSUM_LAUNCH
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['batch.kubernetes.io/controller-uid']"}
          volumeMounts:
            - {name: shared, mountPath: /mnt}
            - {name: shm, mountPath: /dev/shm}
      volumes:
        - {name: shared, persistentVolumeClaim: {claimName: speech}}
        - {name: shm, emptyDir: {medium: Memory}}
