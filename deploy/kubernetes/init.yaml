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
            - {name: RANGEWELL_TLS_CA, value: /etc/rangewell/ca.pem}
            - {name: RANGEWELL_TLS_CERT, value: /etc/rangewell/cert.pem}
            - {name: RANGEWELL_TLS_KEY, value: /etc/rangewell/key.pem}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            readOnlyRootFilesystem: true
          volumeMounts:
            - {name: secret, mountPath: /etc/rangewell, readOnly: true}
      volumes:
        - {name: secret, secret: {secretName: rangewell}}
