apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../zone]
nameSuffix: -b
labels:
  - pairs: {kvgate/zone: zone-b}
    includeSelectors: true
replicas: [{name: kvgate-storage, count: 1}]
patches:
  - target: {kind: StatefulSet}
    patch: |
      # Set the value to a zone of your Kubernetes cluster.
      - {op: add, path: /spec/template/spec/nodeSelector, value: {topology.kubernetes.io/zone: zone-b}}
