# /etc/kvgate/storage.yaml. The keys are the flags of `kvgate storage --help`.
zone: zone-a
listen: 10.0.0.1:7400
admin-listen: 10.0.0.1:7401
seeds: [10.0.0.1:7400, 10.0.0.2:7400, 10.0.0.3:7400]
credentials: /etc/kvgate/storage
# The unit can write only below /var/lib/kvgate, so mount the disk there.
data-dir: /var/lib/kvgate/data
# For 3 billion rows, on a machine with 20 GiB or more. The page cache needs the rest.
cache-size: 8GiB
