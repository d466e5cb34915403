{{/* These take (list $ ROLE), where ROLE is node, meta or etcd, or for labels custodian, init or rollout. */}}

{{- define "rangewell.labels" -}}
{app.kubernetes.io/name: rangewell, app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}, app.kubernetes.io/component: {{ last . }}}
{{- end }}

{{/* The full name of a role's Service, which works from any namespace. */}}
{{- define "rangewell.service" -}}
{{- $ := first . -}}
{{ $.Release.Name }}-{{ last . }}.{{ $.Release.Namespace }}.svc.{{ $.Values.clusterDomain }}
{{- end }}

{{/* The full names of its pods, with spaces between. */}}
{{- define "rangewell.members" -}}
{{- $service := include "rangewell.service" . -}}
{{- $name := printf "%s-%s" (first .).Release.Name (last .) -}}
{{- range until (int (get (first .).Values (last .)).replicas) }}{{ if . }} {{ end }}{{ $name }}-{{ . }}.{{ $service }}{{ end }}
{{- end }}

{{- define "rangewell.pod" -}}
{{- $ := first . -}}
{{- $role := get $.Values (last .) -}}
automountServiceAccountToken: false
# Kubernetes would otherwise set variables that begin with RANGEWELL_ or ETCD_.
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
priorityClassName: {{ include "rangewell.priorityClass" $ }}
imagePullSecrets: {{ toJson $.Values.image.pullSecrets }}
nodeSelector: {{ toJson $role.nodeSelector }}
tolerations: {{ toJson $role.tolerations }}
volumes:
  - {name: secret, secret: {secretName: {{ $.Values.existingSecret | default (print $.Release.Name "-keys") }}}}
{{- end }}

{{/* These take $. */}}

{{- define "rangewell.pool" -}}
{{ include "rangewell.members" (list $ "meta") | replace " " (printf ":%v," .Values.meta.port) }}:{{ .Values.meta.port }}
{{- end }}

{{- define "rangewell.variables" -}}
- {name: RANGEWELL_TLS_CA, value: /etc/rangewell/ca.pem}
- {name: RANGEWELL_TLS_CERT, value: /etc/rangewell/cert.pem}
- {name: RANGEWELL_TLS_KEY, value: /etc/rangewell/key.pem}
{{- with .Values.poolId }}
- {name: RANGEWELL_POOL_ID, value: {{ quote . }}}
{{- end }}
{{- end }}

{{- define "rangewell.ledgerVariables" -}}
- {name: RANGEWELL_LEDGER, value: "etcd:{{ include "rangewell.members" (list $ "etcd") | replace " " ":2379," }}:2379"}
{{ include "rangewell.variables" . }}
{{- end }}

{{- define "rangewell.image" -}}
{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
{{- end }}

{{/* The null takes out what the API server filled in for an earlier chart, unless it is applied on the server's side. */}}
{{- define "rangewell.replacedByRollout" -}}
updateStrategy: {type: OnDelete, rollingUpdate: null}
{{- end }}

{{/* A class belongs to no namespace, so its name has ours in it. */}}
{{- define "rangewell.priorityClass" -}}
{{ .Values.priorityClass.existing | default (printf "%s.%s" .Release.Name .Release.Namespace) }}
{{- end }}

{{/* Two pools may have nodes on one host. */}}
{{- define "rangewell.custodian" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.node
{{- end }}

{{/* This takes a size, as Kubernetes writes them. */}}
{{- define "rangewell.bytes" -}}
{{- $units := dict "M" 1e6 "G" 1e9 "T" 1e12 "Mi" 1048576 "Gi" 1073741824 "Ti" 1099511627776 -}}
{{ mulf (regexFind "[0-9.]+" .) (get $units (regexFind "[MGT]i?" .)) | int64 }}
{{- end }}

{{/* Takes (list $ weight). The metadata of an object that installs and upgrades write, and rollbacks leave alone.
A release whose manifest has the object neither deletes it on an upgrade, nor refuses to take it back. */}}
{{- define "rangewell.outsideRevisions" -}}
{{- $ := first . -}}
labels: {app.kubernetes.io/managed-by: Helm}
annotations:
  helm.sh/hook: pre-install,pre-upgrade
  helm.sh/hook-weight: {{ last . | quote }}
  helm.sh/resource-policy: keep
  meta.helm.sh/release-name: {{ $.Release.Name | quote }}
  meta.helm.sh/release-namespace: {{ $.Release.Namespace | quote }}
{{- end }}
