# deploy/README.md says how to make the Secret and found the cluster.

image: flotilla:latest

# The Secret that holds what `flotilla cert node` made.
certsSecret: flotilla-certs

# Each entry is a StatefulSet and a rack, so a shard has one replica in each of three.
#   name      is in its pods' names, which are the nodes' identities. Never change it.
#   zone      is the value of zoneLabel on the machines where it may run. Leave it out for any machine.
#   newRack   must be true for a zone that is added to a running cluster of one or two.
zones:
  - { name: a, zone: "", replicas: 1 }
  - { name: b, zone: "", replicas: 1 }
  - { name: c, zone: "", replicas: 1 }
zoneLabel: topology.kubernetes.io/zone

# A pod that is replaced counts as a reboot. While this is false, the shards that it shares with a pod which is down
# wait for that pod, or for `flotilla vouch`. Set it only if no data volume is ever put back to a snapshot or a clone:
# with it, that can lose acknowledged writes. It costs each write one more sync. See docs/operating/disks.md.
diskNeverRestored: false

# The rest of flotilla.toml: see docs/operating/configuration.md.
config: |
  memory = "4 GiB"
  disk_reserve = "5 GiB"
  dead_after = "15m"

# No limit on CPU: a throttled node stalls all of its shards at once.
resources:
  requests: { cpu: "4", memory: 8Gi }
  limits: { memory: 8Gi }

storage:
  size: 100Gi
  # Empty for the cluster's default.
  className: ""

# The longest that a pod waits for its turn to stop. After that it is killed regardless.
terminationGracePeriodSeconds: 3600
