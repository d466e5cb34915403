{{- $bytes := include "rangewell.bytes" .Values.node.memory }}
{{- $disk := .Values.node.disk }}
{{- if ne (empty $disk.paths) (empty $disk.size) }}
{{- fail "set both node.disk.paths and node.disk.size, or neither" }}
{{- end }}
{{- $limit := printf "%dMi" (divf $bytes 1048576 | mulf 1.05 | ceil | add 128) }}
{{- if $disk.paths }}
{{- $limit = printf "%dMi" (divf $bytes 1048576 | mulf 1.09 | ceil | add 320 (mul 140 (len $disk.paths))) }}
{{- end }}
{{- $role := list $ "node" }}
{{- $labels := include "rangewell.labels" $role }}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-node
  labels: {{ $labels }}
spec:
  selector: {matchLabels: {{ $labels }}}
  {{- include "rangewell.replacedByRollout" . | nindent 2 }}
  template:
    metadata:
      labels: {{ $labels }}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "{{ .Values.node.httpPort }}"}
    spec:
      {{- include "rangewell.pod" $role | nindent 6 }}
        {{- range $i, $path := $disk.paths }}
        # If its SSD is not mounted, this makes a folder of root's, which the node leaves out.
        - {name: disk-{{ $i }}, hostPath: {path: {{ quote $path }}, type: DirectoryOrCreate}}
        {{- end }}
      # A client finds its own host's node by having the same IP address, and shares its memory by being in the
      # same network namespace. So engines should use this too.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      # A year. Kubernetes stops the pod when its hook ends or this runs out, whatever the node still holds.
      terminationGracePeriodSeconds: 31536000
      containers:
        - name: node
          image: {{ include "rangewell.image" . }}
          args:
            - node
            - --secret-file=/etc/rangewell/secret
            {{- if .Values.node.shareMemory }}
            - --share-memory
            {{- end }}
            {{- if $disk.paths }}
            - --disk={{ range $i, $path := $disk.paths }}{{ if $i }},{{ end }}/var/cache/rangewell/{{ $i }}{{ end }}
            - --disk-size={{ include "rangewell.bytes" $disk.size }}
            - --disk-writes-per-day={{ $disk.writesPerDay }}
            - --skip-missing-disks
            {{- end }}
            {{- range .Values.node.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: HOST_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
            - {name: NODE_PID, value: "1"}
            - {name: RANGEWELL_LISTEN, value: "$(HOST_IP):{{ .Values.node.port }}"}
            - {name: RANGEWELL_HTTP, value: "$(HOST_IP):{{ .Values.node.httpPort }}"}
            - {name: RANGEWELL_POOL, value: "{{ include "rangewell.pool" . }}"}
            - {name: RANGEWELL_MEMORY, value: "{{ $bytes }}"}
            - {name: RANGEWELL_CUSTODIAN, value: "{{ include "rangewell.custodian" . }}"}
            {{- include "rangewell.variables" . | nindent 12 }}
          ports:
            - {name: pool, containerPort: {{ .Values.node.port }}}
            - {name: http, containerPort: {{ .Values.node.httpPort }}}
          lifecycle:
            preStop:
              exec:
                command:
                  - bash
                  - -c
                  - |
                    # With a custodian there is nothing to move. When the host's label goes, the custodian goes too.
                    sleep 2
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
                    until rangewell custodian --check "$RANGEWELL_CUSTODIAN" || drain || stays_empty; do sleep 1; done
          # Its port opens only after its drives, for which it waits up to 30 s.
          startupProbe: {httpGet: {path: /healthz, port: http}, timeoutSeconds: 5, periodSeconds: 1, failureThreshold: 300, terminationGracePeriodSeconds: 30}
          livenessProbe: {httpGet: {path: /healthz, port: http}, timeoutSeconds: 5, terminationGracePeriodSeconds: 30}
          readinessProbe: {httpGet: {path: /readyz, port: http}, timeoutSeconds: 5, periodSeconds: 2}
          resources: {requests: {cpu: {{ quote .Values.node.cpu }}, memory: {{ $limit }}}, limits: {memory: {{ $limit }}}}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            readOnlyRootFilesystem: true
          volumeMounts:
            - {name: secret, mountPath: /etc/rangewell, readOnly: true}
            {{- range $i, $path := $disk.paths }}
            - {name: disk-{{ $i }}, mountPath: /var/cache/rangewell/{{ $i }}}
            {{- end }}
