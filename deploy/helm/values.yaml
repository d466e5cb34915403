image:
  # Where you pushed the image of deploy/Dockerfile. etcd runs from it too.
  repository: rangewell
  tag: "" # The chart's appVersion.
  pullSecrets: [] # Such as [{name: registry}].

# A Secret of your own, with the keys secret, ca.pem, cert.pem and key.pem. Without one, the chart makes them.
# That reads the cluster, so `helm template` and Argo CD need this.
existingSecret: ""
# The pool's id, in 16 hexadecimal digits, if its secret has no line `pool ID`. The chart's own has one, unless an earlier chart made it.
poolId: ""
clusterDomain: cluster.local

# Nodes, meta servers and etcd all get this class, so that the kubelet evicts other pods first.
priorityClass:
  existing: "" # One of your own, in place of the chart's.
  value: 1000000

# One on each selected host. Nodes and meta servers use the host's network, so two pools need different ports.
node:
  # What it lends to the pool. Its pod asks for 5% and 128 MiB more.
  memory: 16Gi
  cpu: 2
  # Lets engines in the host's network map the node's memory, so that a read takes 0.6 of the processor time.
  # It is off because a mapping cannot be taken back. Turn it on only for engines that you trust. See journal/shared-memory.md.
  shareMemory: false
  # Keeps what memory evicts on the hosts' SSDs. The pod then asks for 9% and 320 MiB more, and 140 MiB for each.
  disk:
    paths: [] # A folder on each SSD, such as [/mnt/nvme0/rangewell]. It must exist, and belong to user 65532.
    size: "" # To take in each, such as 2Ti.
    writesPerDay: 1 # What the SSDs are rated for.
  port: 7410
  httpPort: 7510
  extraArgs: [] # See `rangewell node --help`.
  nodeSelector: {rangewell/node: "true"}
  tolerations:
    - {key: nvidia.com/gpu, operator: Exists, effect: NoSchedule}
    - {key: amd.com/gpu, operator: Exists, effect: NoSchedule}

meta:
  replicas: 3 # Each needs a host of its own.
  port: 7400
  httpPort: 7500
  extraArgs: [] # See `rangewell meta --help`.
  # Set no limit on CPU: a server that is throttled for 2 s loses its shards.
  resources: {requests: {cpu: 1, memory: 2Gi}}
  nodeSelector: {}
  tolerations: []

etcd:
  replicas: 3 # 1, 3 or 5, each on a host of its own. It can't be changed later.
  storage: 8Gi
  storageClass: "" # The cluster's default. It should be SSDs.
  clusterState: new # "existing" while you replace a member.
  clusterToken: "" # Give it a new value whenever etcd is to start empty again.
  resources: {requests: {cpu: 1, memory: 1Gi}}
  nodeSelector: {}
  tolerations: []
