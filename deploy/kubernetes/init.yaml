# Founds the pool. Run it once, before the meta servers: it refuses a ledger that already holds a pool.
apiVersion: batch/v1
kind: Job
metadata:
  name: rangewell-init
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      # Kubernetes would otherwise set variables that begin with RANGEWELL_.
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: init
          image: rangewell:0.1.0
          args: [init, --timeout=300]
          env:
            - {name: RANGEWELL_LEDGER, valueFrom: {configMapKeyRef: {name: rangewell, key: ledger}}}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            readOnlyRootFilesystem: true
