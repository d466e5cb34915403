{{- $labels := include "rangewell.labels" (list $ "custodian") }}
# Holds each node's memory while the node's pod is replaced. That memory is not charged to this pod.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-custodian
  labels: {{ $labels }}
spec:
  selector: {matchLabels: {{ $labels }}}
  # The rollout replaces it last, when no node is restarting. A custodian serves the nodes of every later release.
  updateStrategy: {type: OnDelete}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      {{- include "rangewell.pod" (list $ "node") | nindent 6 }}
      # The node reaches it by a Unix socket in the host's network namespace. It has no port.
      hostNetwork: true
      containers:
        - name: custodian
          image: {{ include "rangewell.image" . }}
          args: [custodian, {{ include "rangewell.custodian" . | quote }}]
          resources: {requests: {cpu: 10m, memory: 64Mi}, limits: {memory: 64Mi}}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            readOnlyRootFilesystem: true
