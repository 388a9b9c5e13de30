# Built from the repository's Dockerfile. Required.
image: ""
# As given to `quorate cluster init`. The pods are REGION-1, REGION-2 and so on, as the nodes are. Required.
region: ""
# Drain a node before you lower this.
nodes: 1
# Holds each node's NAME.toml, NAME.pem and NAME.key, ca.pem, and any index.yaml, backup.key and backup.env. The default is the region's name.
secret: ""
# The headless service, which gives each pod the name POD.SERVICE.NAMESPACE.svc. The default is the region's name.
service: ""
# As in the nodes' files.
ports: { client: 8081, peer: 9081 }
# Further lines for the top of each node's file, such as `cache_mib = 8192`.
settings: ""
# The pods' service account, by which a cloud can give them a role for the backup's store.
serviceAccountName: ""
# Further variables for the nodes, in the form of a container's `env`, such as `[{ name: AWS_REGION, value: us-east-1 }]`.
env: []

data: { size: 100Gi, storageClass: null }
# With `durable`, this volume holds the freshness counter, so that a pod returns from a crash of its machine beside dark regions.
# It is off because acknowledged writes can be lost if both volumes are ever restored from snapshots. See docs/kubernetes.md, and
# journal/membership/a-counter-that-moves.md.
counter: { durable: false, size: 1Gi, storageClass: null }

# A node sizes its caches by its limit of memory, or else by its request.
resources:
  requests: { cpu: 4, memory: 8Gi }
nodeSelector: {}
tolerations: []

# An application with a gateway as its sidecar. With no image there is none, and the template shows what yours needs.
application:
  image: ""
  replicas: 2
  # The client addresses of some nodes, in several regions.
  nodes: []
  # Holds `token` and ca.pem.
  secret: ""
  # The sidecar listens on this port of the pod's loopback.
  gateway: { port: 8080, resources: { requests: { cpu: 500m, memory: 256Mi } } }
