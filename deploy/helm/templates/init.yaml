{{- /* Founds the pool at the install, and never later, when an empty ledger is a lost one. An upgrade runs it only if it
has yet to succeed. It is no hook, since `helm install --wait` would await the servers before it ran one. */}}
{{- $labels := include "rangewell.labels" (list $ "init") }}
{{- $due := .Release.IsInstall }}
{{- range (lookup "batch/v1" "Job" .Release.Namespace "").items }}
  {{- if and (regexMatch (printf "^%s-init-[0-9a-f]{6}$" $.Release.Name) .metadata.name) (not .status.succeeded) }}
    {{- $due = true }}
  {{- end }}
{{- end }}
{{- if $due }}
apiVersion: batch/v1
kind: Job
metadata:
  # A Job cannot be changed.
  name: {{ .Release.Name }}-init-{{ print .Release.Revision (toJson .Values) .Chart.AppVersion | sha256sum | trunc 6 }}
  labels: {{ $labels }}
spec:
  backoffLimit: 1000 # etcd may wait long for its hosts and volumes.
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      {{- include "rangewell.pod" (list $ "meta") | nindent 6 }}
      restartPolicy: OnFailure
      containers:
        - name: init
          image: {{ include "rangewell.image" . }}
          args: [init, --secret-file=/etc/rangewell/secret, --timeout=600]
          env:
            {{- include "rangewell.ledgerVariables" . | nindent 12 }}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            readOnlyRootFilesystem: true
          volumeMounts:
            - {name: secret, mountPath: /etc/rangewell, readOnly: true}
{{- end }}
