# One zone's gateways. Before Kubernetes 1.35 a pod cannot read its node's zone, so each zone has a Deployment.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: kvgate-gateway
  labels: {app.kubernetes.io/name: kvgate, app.kubernetes.io/component: gateway}
spec:
  replicas: 1
  minReadySeconds: 5
  strategy:
    rollingUpdate: {maxSurge: 25%, maxUnavailable: 0}
  selector:
    matchLabels: {app.kubernetes.io/name: kvgate, app.kubernetes.io/component: gateway}
  template:
    metadata:
      labels: {app.kubernetes.io/name: kvgate, app.kubernetes.io/component: gateway}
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
      # The preStop delay, 15 s to drain and 10 s to close.
      terminationGracePeriodSeconds: 35
      containers:
        - name: gateway
          image: kvgate
          args:
            - gateway
            - --zone=$(ZONE)
            - --listen=:7406
            - --advertise=[$(POD_IP)]:7406
            - --admin-listen=:7407
            - --http-listen=:7408
            - --seeds=kvgate-storage-a-0.kvgate-storage:7400,kvgate-storage-b-0.kvgate-storage:7400,kvgate-storage-c-0.kvgate-storage:7400
            - --credentials=/etc/kvgate/gateway
            - --log-format=json
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['kvgate/zone']"}}}
          ports:
            - {name: protocol, containerPort: 7406}
            - {name: admin, containerPort: 7407}
            - {name: https, containerPort: 7408}
          livenessProbe:
            httpGet: {scheme: HTTPS, port: admin, path: /healthz}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: admin, path: /readyz}
            periodSeconds: 5
            timeoutSeconds: 5
          # SIGTERM closes the ports, so the Service must stop sending connections first.
          lifecycle:
            preStop: {sleep: {seconds: 5}}
          # No CPU limit: throttling is queue delay.
          resources:
            requests: {cpu: "1", memory: 512Mi}
            limits: {memory: 512Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/kvgate/gateway, readOnly: true}
      volumes:
        - {name: credentials, secret: {secretName: kvgate-gateway, defaultMode: 0440}}
