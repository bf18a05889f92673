# One budget for all zones, because a restarted replica needs both other voters.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: kvgate-storage
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: kvgate, app.kubernetes.io/component: storage}
