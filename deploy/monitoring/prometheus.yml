# Scrapes the cluster of `kvgate dev`: prometheus --config.file=deploy/monitoring/prometheus.yml
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: kvgate
    # A secure cluster needs the monitor certificate:
    # scheme: https
    # tls_config:
    #   ca_file: /etc/kvgate/monitor/ca.crt
    #   cert_file: /etc/kvgate/monitor/tls.crt
    #   key_file: /etc/kvgate/monitor/tls.key
    #   server_name: node.kvgate.internal
    static_configs:
      - labels: {cluster: dev}
        targets:
          - 127.0.0.1:7401
          - 127.0.0.1:7403
          - 127.0.0.1:7405
          - 127.0.0.1:7407
          - 127.0.0.1:7410
          - 127.0.0.1:7413
          - 127.0.0.1:7416
          - 127.0.0.1:7419
