{{- /* The secret, with the pool's id in it, and the authority are made once. Each upgrade issues a new certificate, for the hosts of that day.
Both Secrets are hooks, so that they are in no revision's manifest: a rollback would undo what operators have changed in them. */}}
{{- if not .Values.existingSecret }}

{{- $addresses := list }}
{{- range (lookup "v1" "Node" "" "").items }}
  {{- range .status.addresses }}
    {{- if eq .type "InternalIP" }}{{ $addresses = append $addresses .address }}{{ end }}
  {{- end }}
{{- end }}
{{- if not $addresses }}
  {{- fail "The chart can make a certificate only if it can list the cluster's hosts. Use `helm install`, or set existingSecret." }}
{{- end }}

{{- $names := include "rangewell.members" (list $ "etcd") | splitList " " }}
{{- range append (include "rangewell.members" (list $ "meta") | splitList " ") (include "rangewell.service" (list $ "meta")) }}
  {{- $name := . }}
  {{- range list "" $.Values.clusterDomain "svc" $.Release.Namespace }}
    {{- $name = trimSuffix (print "." .) $name }}
    {{- $names = append $names $name }}
  {{- end }}
{{- end }}

{{- $kept := (lookup "v1" "Secret" .Release.Namespace (print .Release.Name "-keys")).data | default dict }}
{{- $authority := genCAWithKey "Rangewell authority" 3650 (genPrivateKey "ecdsa") }}
{{- $keptAuthority := lookup "v1" "Secret" .Release.Namespace (print .Release.Name "-authority") }}
{{- with $keptAuthority.data }}
  {{- if not $kept }}
    {{- fail (printf "The Secret %s-keys is gone. `helm get hooks` has its last contents. For new keys, delete %s-authority too." $.Release.Name $.Release.Name) }}
  {{- end }}
  {{- $authority = buildCustomCert (get . "tls.crt") (get . "tls.key") }}
{{- end }}
{{- $secret := get $kept "secret" | b64dec | default (randBytes 32 | sha256sum) }}
{{- if not (or .Values.poolId (regexMatch "(?m)^\\s*pool\\s" $secret)) }}
  {{- if not .Release.IsInstall }}
    {{- fail "The servers must be told the pool's id, which `rangewell status` shows. Add --set-string poolId=ID, and see CHANGELOG.md." }}
  {{- end }}
  {{- $secret = printf "%s\npool %s\n" $secret (randBytes 32 | sha256sum | trunc 16) }}
{{- end }}
{{- $key := get $kept "key.pem" | b64dec | default (genPrivateKey "ecdsa") }}
apiVersion: v1
kind: Secret
metadata:
  name: {{ .Release.Name }}-keys
  {{- include "rangewell.outsideRevisions" (list $ 0) | nindent 2 }}
data:
  secret: {{ b64enc $secret }}
  ca.pem: {{ b64enc $authority.Cert }}
  cert.pem: {{ (genSignedCertWithKey "Rangewell server" $addresses $names 365 $authority $key).Cert | b64enc }}
  key.pem: {{ b64enc $key }}
{{- if not (dig "metadata" "annotations" "helm.sh/hook" "" $keptAuthority) }}
---
# No pod mounts this.
apiVersion: v1
kind: Secret
metadata:
  name: {{ .Release.Name }}-authority
  {{- include "rangewell.outsideRevisions" (list $ 1) | nindent 2 }}
type: kubernetes.io/tls
data:
  tls.crt: {{ b64enc $authority.Cert }}
  tls.key: {{ b64enc $authority.Key }}
{{- end }}
{{- end }}
