apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [service.yaml, disruption-budget.yaml, zone-a, zone-b, zone-c]
components: [../common]
