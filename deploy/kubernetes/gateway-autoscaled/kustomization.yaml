# Apply this in place of ../gateway. It needs the rule in ../../monitoring/prometheus-adapter.yml.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../gateway, autoscalers.yaml]
components: [../common]
patches:
  - target: {kind: Deployment}
    patch: |
      # Otherwise each apply would undo the autoscaler's choice.
      - {op: remove, path: /spec/replicas}
      # A pod must have a fixed capacity, or it would take the node's spare CPUs and never be scaled.
      - {op: add, path: /spec/template/spec/containers/0/env/-, value: {name: GOMAXPROCS, value: "2"}}
      - {op: replace, path: /spec/template/spec/containers/0/resources/requests/cpu, value: "2"}
  - target: {kind: HorizontalPodAutoscaler}
    patch: |
      - {op: add, path: /spec/minReplicas, value: 1}
      - {op: add, path: /spec/maxReplicas, value: 200}
      # At 0.6, two zones can take the load of the third.
      - op: add
        path: /spec/metrics
        value:
          - type: Pods
            pods:
              metric: {name: kvgate_utilization_ratio}
              target: {type: AverageValue, averageValue: 600m}
      # Shedding handles a burst long before a pod could start. So only a load that lasts for 2 minutes adds pods,
      # and they stay until it has been lower for 30 minutes.
      - op: add
        path: /spec/behavior
        value:
          scaleUp:
            stabilizationWindowSeconds: 120
            policies: [{type: Percent, value: 100, periodSeconds: 120}]
          scaleDown:
            stabilizationWindowSeconds: 1800
            policies: [{type: Percent, value: 10, periodSeconds: 60}]
