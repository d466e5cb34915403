# These manifests match Kubernetes's schemas, but have not been run in a cluster: see ../README.md.
apiVersion: v1
kind: ConfigMap
metadata:
  name: rangewell
data:
  ledger: etcd:etcd-0.etcd:2379,etcd-1.etcd:2379,etcd-2.etcd:2379
  pool: rangewell-meta-0.rangewell-meta:7400,rangewell-meta-1.rangewell-meta:7400
  # Keep the memory request and limit in node.yaml 5% above this.
  memory: 16GiB
