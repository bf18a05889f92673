# A pod for `kubectl exec` and for the dashboard. Administration must reach every node's advertised
# address, so a forwarded port is not enough. Whoever may exec in this pod is an administrator.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: kvgate-admin
spec:
  replicas: 1
  selector:
    matchLabels: {app.kubernetes.io/name: kvgate, app.kubernetes.io/component: admin}
  template:
    metadata:
      labels: {app.kubernetes.io/name: kvgate, app.kubernetes.io/component: admin}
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
        - name: admin
          image: kvgate
          args: [dashboard, "--listen=127.0.0.1:7480"]
          env:
            - name: KVGATE_ADDRESS
              value: kvgate-storage-a-0.kvgate-storage:7400,kvgate-storage-b-0.kvgate-storage:7400,kvgate-storage-c-0.kvgate-storage:7400
            - {name: KVGATE_CREDENTIALS, value: /etc/kvgate/admin}
          # A backup takes about 100 MiB for each part in progress.
          resources:
            requests: {cpu: 100m, memory: 128Mi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/kvgate/admin, readOnly: true}
      volumes:
        - {name: credentials, secret: {secretName: kvgate-admin, defaultMode: 0440}}
