{{- $role := list $ "meta" }}
{{- $labels := include "rangewell.labels" $role }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-meta
  labels: {{ $labels }}
spec:
  clusterIP: None
  # Nodes must reach a meta server before it can become ready.
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports:
    - {name: pool, port: {{ .Values.meta.port }}}
    - {name: http, port: {{ .Values.meta.httpPort }}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-meta
  labels: {{ $labels }}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {{ $labels }}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-meta
  labels: {{ $labels }}
spec:
  serviceName: {{ .Release.Name }}-meta
  replicas: {{ .Values.meta.replicas }}
  podManagementPolicy: Parallel
  {{- include "rangewell.replacedByRollout" . | nindent 2 }}
  selector: {matchLabels: {{ $labels }}}
  template:
    metadata:
      labels: {{ $labels }}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "{{ .Values.meta.httpPort }}"}
    spec:
      {{- include "rangewell.pod" $role | nindent 6 }}
      # So that its address is known in advance, and a certificate can name it.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      terminationGracePeriodSeconds: 15
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {{ $labels }}}
      containers:
        - name: meta
          image: {{ include "rangewell.image" . }}
          # It advertises its IP address, so that no failover waits for DNS.
          args:
            - meta
            - --listen=$(POD_IP):{{ .Values.meta.port }}
            - --http=$(POD_IP):{{ .Values.meta.httpPort }}
            - --secret-file=/etc/rangewell/secret
            {{- range .Values.meta.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            {{- include "rangewell.ledgerVariables" . | nindent 12 }}
          ports:
            - {name: pool, containerPort: {{ .Values.meta.port }}}
            - {name: http, containerPort: {{ .Values.meta.httpPort }}}
          livenessProbe: {httpGet: {path: /healthz, port: http}, timeoutSeconds: 5}
          readinessProbe: {httpGet: {path: /readyz, port: http}, timeoutSeconds: 5, periodSeconds: 2}
          resources: {{ toJson .Values.meta.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            readOnlyRootFilesystem: true
          volumeMounts:
            - {name: secret, mountPath: /etc/rangewell, readOnly: true}
