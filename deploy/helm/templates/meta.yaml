apiVersion: v1
kind: Service
metadata:
  name: rangewell-meta
spec:
  clusterIP: None
  # Nodes must reach a meta server before it can become ready.
  publishNotReadyAddresses: true
  selector: {app: rangewell-meta}
  ports:
    - {name: pool, port: 7400}
    - {name: http, port: 7500}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: rangewell-meta
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: rangewell-meta}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: rangewell-meta
spec:
  serviceName: rangewell-meta
  replicas: 3
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: rangewell-meta}}
  template:
    metadata:
      labels: {app: rangewell-meta}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7500"}
    spec:
      automountServiceAccountToken: false
      # Kubernetes would otherwise set variables that begin with RANGEWELL_.
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, seccompProfile: {type: RuntimeDefault}}
      # So that its address is known in advance, and a certificate can name it.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      terminationGracePeriodSeconds: 15
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: rangewell-meta}}
      containers:
        - name: meta
          image: rangewell:0.1.0
          # It advertises its IP address, so that no failover waits for DNS.
          args: [meta, "--listen=$(POD_IP):7400", "--http=$(POD_IP):7500", --secret-file=/etc/rangewell/secret]
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: RANGEWELL_LEDGER, valueFrom: {configMapKeyRef: {name: rangewell, key: ledger}}}
            - {name: RANGEWELL_TLS_CA, value: /etc/rangewell/ca.pem}
            - {name: RANGEWELL_TLS_CERT, value: /etc/rangewell/cert.pem}
            - {name: RANGEWELL_TLS_KEY, value: /etc/rangewell/key.pem}
          ports:
            - {name: pool, containerPort: 7400}
            - {name: http, containerPort: 7500}
          livenessProbe: {httpGet: {path: /healthz, port: http}, timeoutSeconds: 5}
          readinessProbe: {httpGet: {path: /readyz, port: http}, timeoutSeconds: 5, periodSeconds: 2}
          # No limit on CPU: a server that is throttled for 2 s loses its shards.
          resources: {requests: {cpu: "1", memory: 2Gi}}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            readOnlyRootFilesystem: true
          volumeMounts:
            - {name: secret, mountPath: /etc/rangewell, readOnly: true}
      volumes:
        - {name: secret, secret: {secretName: rangewell}}
