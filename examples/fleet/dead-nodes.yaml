# A Job with a failure policy replaces a pod only once it has failed, and a dead node never says so.
# This marks a pod as failed once its grace is a minute over. ringsum fences it if it is still alive.
apiVersion: v1
kind: ServiceAccount
metadata: {name: speech-dead-nodes}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: speech-dead-nodes}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [list]}
  - {apiGroups: [""], resources: [pods/status], verbs: [get, patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: speech-dead-nodes}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: speech-dead-nodes}
subjects: [{kind: ServiceAccount, name: speech-dead-nodes}]
---
apiVersion: batch/v1
kind: CronJob
metadata: {name: speech-dead-nodes}
spec:
  schedule: "*/2 * * * *"
  concurrencyPolicy: Replace
  jobTemplate:
    spec:
      template:
        spec:
          serviceAccountName: speech-dead-nodes
          restartPolicy: Never
          containers:
            - name: mark
              image: your-image-with-kubectl
              command:
                - bash
                - -ec
                - |
                  kubectl get pods -l job-name=speech --field-selector status.phase=Running --no-headers \
                    -o custom-columns=:metadata.name,:metadata.deletionTimestamp | while read -r pod due; do
                    if [ "$due" != "<none>" ] && (($(date +%s) > $(date -d "$due" +%s) + 60)); then
                      kubectl patch pod "$pod" --subresource=status -p '{"status": {"phase": "Failed"}}'
                    fi
                  done
