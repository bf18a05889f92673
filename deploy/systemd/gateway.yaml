# /etc/kvgate/gateway.yaml. The keys are the flags of `kvgate gateway --help`.
zone: zone-a
listen: 10.0.1.1:7406
admin-listen: 10.0.1.1:7407
http-listen: 10.0.1.1:7408
seeds: [10.0.0.1:7400, 10.0.0.2:7400, 10.0.0.3:7400]
credentials: /etc/kvgate/gateway
