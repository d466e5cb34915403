apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: rangewell-node
spec:
  selector: {matchLabels: {app: rangewell-node}}
  updateStrategy: {rollingUpdate: {maxUnavailable: 1}}
  template:
    metadata:
      labels: {app: rangewell-node}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7510"}
    spec:
      automountServiceAccountToken: false
      # Kubernetes would otherwise set variables that begin with RANGEWELL_.
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, seccompProfile: {type: RuntimeDefault}}
      nodeSelector: {rangewell/node: "true"}
      # A client finds its own host's node by having the same IP address, and shares its memory by being in the
      # same network namespace. So engines should use this too.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      # A year. Kubernetes stops the pod when its hook ends or this runs out, whatever the node still holds.
      terminationGracePeriodSeconds: 31536000
      containers:
        - name: node
          image: rangewell:0.1.0
          args: [node, --secret-file=/etc/rangewell/secret]
          env:
            - {name: HOST_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
            - {name: NODE_PID, value: "1"}
            - {name: RANGEWELL_LISTEN, value: "$(HOST_IP):7410"}
            - {name: RANGEWELL_HTTP, value: "$(HOST_IP):7510"}
            - {name: RANGEWELL_POOL, valueFrom: {configMapKeyRef: {name: rangewell, key: pool}}}
            - {name: RANGEWELL_MEMORY, valueFrom: {configMapKeyRef: {name: rangewell, key: memory}}}
            - {name: RANGEWELL_TLS_CA, value: /etc/rangewell/ca.pem}
            - {name: RANGEWELL_TLS_CERT, value: /etc/rangewell/cert.pem}
            - {name: RANGEWELL_TLS_KEY, value: /etc/rangewell/key.pem}
          ports:
            - {name: pool, containerPort: 7410}
            - {name: http, containerPort: 7510}
          lifecycle:
            preStop:
              exec:
                command:
                  - bash
                  - -c
                  - |
                    drain() {
                      RANGEWELL_TOKEN=$(rangewell token --secret-file=/etc/rangewell/secret --allow=admin '*') \
                        rangewell drain --timeout=600 "$RANGEWELL_LISTEN"
                    }
                    # A node with a wrong setting never joins the pool, and so can't be drained. The signal has
                    # it take nothing more if it is empty, so that no put lands just before it stops.
                    stays_empty() (
                      kill -USR1 "$NODE_PID"
                      exec 3<>"/dev/tcp/${RANGEWELL_HTTP/://}"
                      printf 'GET /metrics HTTP/1.0\r\n\r\n' >&3
                      [ "$(grep -Ecx 'rangewell_node_(draining 1|replicas 0|incoming_replicas 0)' <&3)" = 3 ]
                    )
                    until drain || stays_empty; do sleep 1; done
          livenessProbe: {httpGet: {path: /healthz, port: http}, timeoutSeconds: 5, terminationGracePeriodSeconds: 30}
          readinessProbe: {httpGet: {path: /readyz, port: http}, timeoutSeconds: 5, periodSeconds: 2}
          resources: {requests: {cpu: "2", memory: 17Gi}, limits: {memory: 17Gi}}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            readOnlyRootFilesystem: true
          volumeMounts:
            - {name: secret, mountPath: /etc/rangewell, readOnly: true}
      volumes:
        - {name: secret, secret: {secretName: rangewell}}
