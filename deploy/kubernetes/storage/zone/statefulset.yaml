apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: kvgate-storage
  labels: {app.kubernetes.io/name: kvgate, app.kubernetes.io/component: storage}
spec:
  serviceName: kvgate-storage
  # No node becomes ready without its peers, so they must start together.
  podManagementPolicy: Parallel
  # RollingUpdate would restart a node in every zone at once. ../../roll-storage restarts one at a time.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: kvgate, app.kubernetes.io/component: storage}
  template:
    metadata:
      labels: {app.kubernetes.io/name: kvgate, app.kubernetes.io/component: storage}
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
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: kvgate, app.kubernetes.io/component: storage}
      containers:
        - name: storage
          image: kvgate
          args:
            - storage
            - --name=$(POD_NAME)
            - --zone=$(ZONE)
            - --listen=:7400
            - --advertise=$(POD_NAME).kvgate-storage:7400
            - --admin-listen=:7401
            - --seeds=kvgate-storage-a-0.kvgate-storage:7400,kvgate-storage-b-0.kvgate-storage:7400,kvgate-storage-c-0.kvgate-storage:7400
            - --data-dir=/var/lib/kvgate/data
            - --cache-size=8GiB
            - --credentials=/etc/kvgate/storage
            - --log-format=json
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['kvgate/zone']"}}}
          ports:
            - {name: protocol, containerPort: 7400}
            - {name: admin, containerPort: 7401}
          startupProbe:
            httpGet: {scheme: HTTPS, port: admin, path: /healthz}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {scheme: HTTPS, port: admin, path: /healthz}
            timeoutSeconds: 5
            failureThreshold: 6
          # Ready means that every shard of the cluster is fully replicated, so the disruption budget
          # allows no eviction during a recovery or a repair. No traffic depends on it.
          readinessProbe:
            exec:
              command: [/usr/local/bin/kvgate, status, --check, "--address=127.0.0.1:7400", --credentials=/etc/kvgate/monitor]
            periodSeconds: 5
            timeoutSeconds: 10
            failureThreshold: 1
          # No CPU limit: throttling delays heartbeats and every queued request.
          resources:
            requests: {cpu: "4", memory: 20Gi}
            limits: {memory: 20Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/kvgate}
            - {name: witness, mountPath: /dev/shm}
            - {name: credentials, mountPath: /etc/kvgate/storage, readOnly: true}
            - {name: monitor, mountPath: /etc/kvgate/monitor, readOnly: true}
      volumes:
        # The witness must outlast the container, and must not be on a disk.
        - {name: witness, emptyDir: {medium: Memory, sizeLimit: 16Mi}}
        - {name: credentials, secret: {secretName: kvgate-storage, defaultMode: 0440}}
        - {name: monitor, secret: {secretName: kvgate-monitor, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 100Gi}}
