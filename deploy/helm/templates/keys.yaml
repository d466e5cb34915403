{{- /* The secret and the authority are made once. Each upgrade issues a new certificate, for the hosts of that day. */}}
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
{{- with (lookup "v1" "Secret" .Release.Namespace (print .Release.Name "-authority")).data }}
  {{- $authority = buildCustomCert (get . "tls.crt") (get . "tls.key") }}
{{- end }}
{{- $key := get $kept "key.pem" | b64dec | default (genPrivateKey "ecdsa") }}
apiVersion: v1
kind: Secret
metadata:
  name: {{ .Release.Name }}-keys
data:
  secret: {{ get $kept "secret" | default (randBytes 32 | sha256sum | b64enc) }}
  ca.pem: {{ b64enc $authority.Cert }}
  cert.pem: {{ (genSignedCertWithKey "Rangewell server" $addresses $names 365 $authority $key).Cert | b64enc }}
  key.pem: {{ b64enc $key }}
---
# No pod mounts this.
apiVersion: v1
kind: Secret
metadata:
  name: {{ .Release.Name }}-authority
type: kubernetes.io/tls
data:
  tls.crt: {{ b64enc $authority.Cert }}
  tls.key: {{ b64enc $authority.Key }}
{{- end }}
