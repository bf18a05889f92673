# /etc/kvgate/sidecar.yaml. The keys are the flags of `kvgate sidecar --help`.
# Every user of the machine can reach loopback; on a shared machine, add password-file.
redis-listen: 127.0.0.1:6379
admin-listen: 127.0.0.1:7379
http-listen: 127.0.0.1:7380
seeds: [10.0.1.1:7406]
ca-file: /etc/kvgate/sidecar/ca.crt
token-file: /etc/kvgate/sidecar/token
namespace: default
