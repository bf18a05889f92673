# A daily backup by 4 workers. Change parallelism, completions and the count in --worker together.
apiVersion: batch/v1
kind: CronJob
metadata:
  name: kvgate-backup
spec:
  schedule: "10 0 * * *"
  timeZone: Etc/UTC
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      completionMode: Indexed
      parallelism: 4
      completions: 4
      # A worker that starts again keeps the parts that it has completed.
      backoffLimit: 40
      # A Job that hangs must not prevent the next one.
      activeDeadlineSeconds: 82800
      template:
        metadata:
          labels: {app.kubernetes.io/name: kvgate, app.kubernetes.io/component: backup}
        spec:
          restartPolicy: Never
          automountServiceAccountToken: false
          enableServiceLinks: false
          securityContext:
            runAsNonRoot: true
            runAsUser: 65532
            runAsGroup: 65532
            fsGroup: 65532
            fsGroupChangePolicy: OnRootMismatch
            seccompProfile: {type: RuntimeDefault}
          containers:
            - name: backup
              image: kvgate
              args:
                - backup
                - s3://backups/kvgate/$(JOB_NAME)
                - --worker=$(WORKER_INDEX)/4
                - --key-file=/etc/kvgate/backup/key
                - --address=kvgate-storage-a-0.kvgate-storage:7400,kvgate-storage-b-0.kvgate-storage:7400,kvgate-storage-c-0.kvgate-storage:7400
                - --credentials=/etc/kvgate/admin
              env:
                # The name ends with the scheduled time, so each backup has a location of its own.
                - name: JOB_NAME
                  valueFrom: {fieldRef: {fieldPath: "metadata.labels['batch.kubernetes.io/job-name']"}}
                - name: WORKER_INDEX
                  valueFrom: {fieldRef: {fieldPath: "metadata.labels['batch.kubernetes.io/job-completion-index']"}}
              envFrom:
                - secretRef: {name: kvgate-backup-s3}
              # A backup takes about 100 MiB and up to one core for each of its 8 parts in progress.
              resources:
                requests: {cpu: "4", memory: 1Gi}
                limits: {memory: 2Gi}
              securityContext:
                allowPrivilegeEscalation: false
                readOnlyRootFilesystem: true
                capabilities: {drop: [ALL]}
              volumeMounts:
                - {name: credentials, mountPath: /etc/kvgate/admin, readOnly: true}
                - {name: key, mountPath: /etc/kvgate/backup, readOnly: true}
          volumes:
            - {name: credentials, secret: {secretName: kvgate-admin, defaultMode: 0440}}
            - {name: key, secret: {secretName: kvgate-backup-key, defaultMode: 0440}}
