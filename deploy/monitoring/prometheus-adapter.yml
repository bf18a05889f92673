# Values for the Helm chart of prometheus-adapter, which gives deploy/kubernetes/gateway-autoscaled its metric.
# Prometheus must label each target with its namespace and pod.
rules:
  custom:
    - seriesQuery: kvgate_utilization_ratio{namespace!="",pod!=""}
      resources:
        overrides:
          namespace: {resource: namespace}
          pod: {resource: pod}
      metricsQuery: max by (<<.GroupBy>>) (<<.Series>>{<<.LabelMatchers>>})
