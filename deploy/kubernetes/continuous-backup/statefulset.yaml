# A continuous backup of one namespace by 2 workers. Change replicas, the count in --worker and the location together.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: kvgate-continuous-backup
spec:
  replicas: 2
  podManagementPolicy: Parallel
  serviceName: kvgate-continuous-backup
  selector:
    matchLabels: {app.kubernetes.io/name: kvgate, app.kubernetes.io/component: continuous-backup}
  template:
    metadata:
      labels: {app.kubernetes.io/name: kvgate, app.kubernetes.io/component: continuous-backup}
    spec:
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
            - s3://backups/kvgate-default
            - --namespace=default
            - --continuous
            - --retention=720h
            - --worker=$(WORKER_INDEX)/2
            - --key-file=/etc/kvgate/backup/key
            - --address=kvgate-storage-a-0.kvgate-storage:7400,kvgate-storage-b-0.kvgate-storage:7400,kvgate-storage-c-0.kvgate-storage:7400
            - --credentials=/etc/kvgate/admin
          env:
            - name: WORKER_INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
          envFrom:
            - secretRef: {name: kvgate-backup-s3}
          # A base takes about 100 MiB and up to one core for each of its 8 parts in progress.
          resources:
            requests: {cpu: "1", memory: 1Gi}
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
