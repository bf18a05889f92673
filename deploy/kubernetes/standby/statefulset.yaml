# The 2 workers of a standby of one namespace, in the standby's cluster. Change replicas and the count in --worker together.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: kvgate-standby
spec:
  replicas: 2
  podManagementPolicy: Parallel
  serviceName: kvgate-standby
  selector:
    matchLabels: {app.kubernetes.io/name: kvgate, app.kubernetes.io/component: standby}
  template:
    metadata:
      labels: {app.kubernetes.io/name: kvgate, app.kubernetes.io/component: standby}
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
        - name: replicate
          image: kvgate
          args:
            - replicate
            - chat
            - --worker=$(WORKER_INDEX)/2
            - --from=10.1.0.1:7400,10.1.0.2:7400,10.1.0.3:7400
            - --from-credentials=/etc/kvgate/source-admin
            - --address=kvgate-storage-a-0.kvgate-storage:7400,kvgate-storage-b-0.kvgate-storage:7400,kvgate-storage-c-0.kvgate-storage:7400
            - --credentials=/etc/kvgate/admin
          env:
            - name: WORKER_INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
          # Catching up holds up to 256 pages of changes, of about 1 MiB each.
          resources:
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/kvgate/admin, readOnly: true}
            - {name: source, mountPath: /etc/kvgate/source-admin, readOnly: true}
      volumes:
        - {name: credentials, secret: {secretName: kvgate-admin, defaultMode: 0440}}
        - {name: source, secret: {secretName: kvgate-source-admin, defaultMode: 0440}}
