# One budget for all zones, because the replicas of a replaced pod need both other voters.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: kvgate-storage
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: kvgate, app.kubernetes.io/component: storage}
