# kustomization.yaml adds the rule, which is the same in each zone.
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {name: kvgate-gateway-a}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: kvgate-gateway-a}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {name: kvgate-gateway-b}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: kvgate-gateway-b}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {name: kvgate-gateway-c}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: kvgate-gateway-c}
