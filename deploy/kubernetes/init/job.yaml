# Apply this once, by hand. If it ran again after these three nodes had lost their disks, it would
# create a second cluster on them.
apiVersion: batch/v1
kind: Job
metadata:
  name: kvgate-init
spec:
  podFailurePolicy:
    rules:
      # 2 is an invalid flag, and 4 means that the cluster already exists.
      - {action: FailJob, onExitCodes: {operator: In, values: [2, 4]}}
  template:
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
        - name: init
          image: kvgate
          args:
            - init
            - --nodes=kvgate-storage-a-0.kvgate-storage:7400,kvgate-storage-b-0.kvgate-storage:7400,kvgate-storage-c-0.kvgate-storage:7400
            - --credentials=/etc/kvgate/admin
            - --timeout=10m
          resources:
            requests: {cpu: 100m, memory: 128Mi}
            limits: {memory: 128Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/kvgate/admin, readOnly: true}
      volumes:
        - {name: credentials, secret: {secretName: kvgate-admin, defaultMode: 0440}}
