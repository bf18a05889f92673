apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: kvgate-gateway
spec:
  maxUnavailable: 10%
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app.kubernetes.io/name: kvgate, app.kubernetes.io/component: gateway}
