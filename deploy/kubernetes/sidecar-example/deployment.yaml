# An application that reaches kvgate with a Redis client. Copy the init container and the volume.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: chat
spec:
  replicas: 1
  selector:
    matchLabels: {app.kubernetes.io/name: chat}
  template:
    metadata:
      labels: {app.kubernetes.io/name: chat}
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
      initContainers:
        # With restartPolicy, it starts before the application and stops after it.
        - name: kvgate-sidecar
          image: kvgate
          restartPolicy: Always
          args:
            - sidecar
            - --redis-listen=127.0.0.1:6379
            - --admin-listen=127.0.0.1:7379
            - --http-listen=127.0.0.1:7380
            - --seeds=kvgate-gateway.kvgate:7406
            - --ca-file=/etc/kvgate/sidecar/ca.crt
            - --token-file=/etc/kvgate/sidecar/token
            - --log-format=json
          # The kubelet cannot reach the pod's loopback.
          startupProbe:
            exec:
              command: [/usr/local/bin/kvgate, probe, "http://127.0.0.1:7379/readyz"]
            periodSeconds: 1
            timeoutSeconds: 10
            failureThreshold: 300
          livenessProbe:
            exec:
              command: [/usr/local/bin/kvgate, probe, "http://127.0.0.1:7379/healthz"]
            timeoutSeconds: 10
            failureThreshold: 6
          resources:
            requests: {cpu: 100m, memory: 256Mi}
            limits: {memory: 512Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: kvgate-token, mountPath: /etc/kvgate/sidecar, readOnly: true}
      containers:
        - name: application
          image: redis:8
          command: [redis-cli, -h, 127.0.0.1, -p, "6379", -r, "-1", -i, "1", incr, example:counter]
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
      volumes:
        - {name: kvgate-token, secret: {secretName: chat-kvgate-token, defaultMode: 0440}}
