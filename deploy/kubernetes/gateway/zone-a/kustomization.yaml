apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../zone]
nameSuffix: -a
labels:
  - pairs: {kvgate/zone: zone-a}
    includeSelectors: true
replicas: [{name: kvgate-gateway, count: 1}]
patches:
  - target: {kind: Deployment}
    patch: |
      # Set the value to the same zone as in ../../storage/zone-a.
      - {op: add, path: /spec/template/spec/nodeSelector, value: {topology.kubernetes.io/zone: zone-a}}
