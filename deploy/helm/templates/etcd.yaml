{{- $role := list $ "etcd" }}
{{- $name := print .Release.Name "-etcd" }}
{{- $labels := include "rangewell.labels" $role }}
{{- $peers := list }}
{{- range $i, $host := include "rangewell.members" $role | splitList " " }}
  {{- $peers = append $peers (printf "%s-%d=https://%s:2380" $name $i $host) }}
{{- end }}
{{- with (lookup "apps/v1" "StatefulSet" .Release.Namespace $name).metadata }}
  {{- if ne .annotations.members (toString $.Values.etcd.replicas) }}
    {{- fail (printf "etcd.replicas can't be changed, since etcd could lose its quorum. Set it back to %s." .annotations.members) }}
  {{- end }}
{{- end }}
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  clusterIP: None
  # Members must reach each other before they can become ready.
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports:
    - {name: client, port: 2379}
    - {name: peer, port: 2380}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {{ $labels }}}
---
# Apart from the pods, so that a change restarts no healthy member while another is being replaced.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
data:
  ETCD_INITIAL_CLUSTER_STATE: {{ .Values.etcd.clusterState }}
  {{- with .Values.etcd.clusterToken }}
  ETCD_INITIAL_CLUSTER_TOKEN: {{ quote . }}
  {{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
  annotations: {members: {{ quote .Values.etcd.replicas }}}
spec:
  serviceName: {{ $name }}
  replicas: {{ .Values.etcd.replicas }}
  # At the first start, each guard waits for all the others.
  podManagementPolicy: Parallel
  {{- include "rangewell.replacedByRollout" . | nindent 2 }}
  selector: {matchLabels: {{ $labels }}}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      {{- include "rangewell.pod" $role | nindent 6 }}
        - {name: guard, emptyDir: {medium: Memory}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {{ $labels }}}}
      containers:
        - name: etcd
          image: {{ include "rangewell.image" . }}
          args: [guard, --note=/run/etcd-guard/note, --, etcd]
          envFrom:
            - configMapRef: {name: {{ $name }}}
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: ETCD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: ETCD_DATA_DIR, value: /var/lib/etcd/data}
            - {name: ETCD_LISTEN_CLIENT_URLS, value: "https://$(POD_IP):2379"}
            - {name: ETCD_LISTEN_PEER_URLS, value: "https://$(POD_IP):2380"}
            - {name: ETCD_LISTEN_METRICS_URLS, value: "http://$(POD_IP):2381"}
            - {name: ETCD_ADVERTISE_CLIENT_URLS, value: "https://$(ETCD_NAME).{{ include "rangewell.service" $role }}:2379"}
            - {name: ETCD_INITIAL_ADVERTISE_PEER_URLS, value: "https://$(ETCD_NAME).{{ include "rangewell.service" $role }}:2380"}
            - {name: ETCD_INITIAL_CLUSTER, value: {{ join "," $peers | quote }}}
            # So that an election ends before the owners of shards lose their confirmation.
            - {name: ETCD_HEARTBEAT_INTERVAL, value: "50"}
            - {name: ETCD_ELECTION_TIMEOUT, value: "500"}
            - {name: ETCD_PRE_VOTE, value: "true"}
            # etcd serves its whole API on the peer port too.
            {{- range list "ETCD" "ETCD_PEER" }}
            - {name: {{ . }}_TRUSTED_CA_FILE, value: /etc/rangewell/ca.pem}
            - {name: {{ . }}_CERT_FILE, value: /etc/rangewell/cert.pem}
            - {name: {{ . }}_KEY_FILE, value: /etc/rangewell/key.pem}
            - {name: {{ . }}_CLIENT_CERT_AUTH, value: "true"}
            {{- end }}
          ports:
            - {name: client, containerPort: 2379}
            - {name: peer, containerPort: 2380}
            - {name: http, containerPort: 2381}
          # It has no liveness probe, since the guard may rightly wait for as long as another member is away.
          readinessProbe: {httpGet: {path: /health, port: http}, timeoutSeconds: 5, periodSeconds: 2}
          resources: {{ toJson .Values.etcd.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            # With it, the runtime's seccomp filter lets the guard end a stalled snapshot.
            capabilities: {drop: [ALL], add: [SYS_PTRACE]}
            readOnlyRootFilesystem: true
          volumeMounts:
            - {name: secret, mountPath: /etc/rangewell, readOnly: true}
            - {name: guard, mountPath: /run/etcd-guard}
            - {name: data, mountPath: /var/lib/etcd}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ .Values.etcd.storage }}}}
        {{- with .Values.etcd.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
